"""The `reason` of `advertise_unreachable`, on real sockets."""

import contextlib
import socket

from stagewire.membership import Membership
from stagewire.transport import sockets
from stagewire.transport.address import format_address
from stagewire.transport.environment import open_environment
from stagewire.transport.keys import generate_cluster_key, parse_cluster_keys

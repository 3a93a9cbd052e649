"""Run `stagewire` with plain SWIM and fixed timeouts. benchmarks/flapping.py uses it as its node command."""

from unittest import mock

from stagewire.cli.main import main
from stagewire.membership.settings import PLAIN_SWIM_SETTINGS

if __name__ == "__main__":
    with mock.patch("stagewire.node.base.MembershipSettings", return_value=PLAIN_SWIM_SETTINGS):
        main()

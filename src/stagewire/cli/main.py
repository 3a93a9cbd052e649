"""The entry point of the `stagewire` command."""

import importlib
import os
import signal
import sys

from stagewire.errors import UsageError

NODE_COMMANDS = ("stage", "entry", "relay")  # These parse their own arguments, so that a node never imports typer.


def main() -> None:
    # OpenBLAS would otherwise start one thread per core when numpy is imported.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    command, *arguments = sys.argv[1:] or [""]
    try:
        if command in NODE_COMMANDS:
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])  # It stays pending until the node can reload.
            for signal_number in (signal.SIGTERM, signal.SIGINT):  # Until the node joins, it has nothing to drain.
                signal.signal(signal_number, lambda *_: os._exit(0))
            getattr(importlib.import_module(f"stagewire.cli.{command}"), f"run_{command}")(arguments)
        else:
            from stagewire.cli.application import create_application

            create_application(command)(prog_name="stagewire")
    except UsageError as error:
        print("error:", *str(error).splitlines(), file=sys.stderr)
        sys.exit(2)
    except KeyboardInterrupt:
        sys.exit(130)

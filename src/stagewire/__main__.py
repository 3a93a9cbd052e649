"""Entry point of `python -m stagewire`."""

from stagewire.cli.main import main

if __name__ == "__main__":
    main()

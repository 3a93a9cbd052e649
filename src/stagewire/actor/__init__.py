"""Actors with network-transparent addresses, mailboxes, monitors and supervision."""

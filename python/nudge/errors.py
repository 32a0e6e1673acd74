"""The package's exception."""


class NudgeError(Exception):
    """A failed subcommand, or data that has not the expected format. The message names the cause."""

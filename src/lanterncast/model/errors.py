"""The one error that users are meant to read."""


class UserError(Exception):
    """Bad input or a missing resource. Its text is one line that names the cause."""


class Unavailable(UserError):
    """A port, folder or program of this machine cannot be used. That need not stop the other machines."""


UNJUDGEABLE = "cannot be judged"
"""In the message of an audit that the record itself defeats, and not the machine."""

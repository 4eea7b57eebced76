# W10: fields that nothing reads were accepted

**Found by** the project's list of known bugs. For example, `{"do": "pause", "relays": ["a1"], "seconds": 5}` was answered 200, and the pause never
ended.

**Cause.** Actions were read by the rule for files, to which other tools may add fields.

**Fix.** An action may have only an event's fields, and a record's `frame` and `cause`. In files too, `misconfigured` needs relays, and a field
without its unit, such as `drift`, is a misspelling. A relay's `disk` is still accepted: it has none, so every start is with an empty one.

An added field in a file counts as a misspelling only of one that its verb reads, so a `kill` may have a `date`.

**Tests.** `tests/model/test_event_fields.py`.

**Cost.** A client that adds fields of its own to an action now gets 400.

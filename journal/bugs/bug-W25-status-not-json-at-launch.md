# W25: while a run started, `/status` was a 503 that was not JSON

**Found by** a model, whose script polled it for `ready` as it had with 0.2.0.

**Cause.** Since the first build of 0.3.0 the front port listens before the conductor does, and answered all that it could not pass on with a line of text.

**Fix.** That 503 is now JSON, with `ready` false and the last figures, or those of a run that has not begun. Holding the request would have hung a poller for as long as the code compiles,
and not listening would have turned viewers away during a restart.

**Test.** `test_status_is_json_even_while_the_conductor_is_out_of_reach`. **Cost.** Before the first real answer it has only five keys.

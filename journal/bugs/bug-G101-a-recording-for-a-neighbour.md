# G101: a booting relay took a recording for a neighbour

**Found.** The manual gave it as a limit.

**Cause.** A relay with no clock had only its saved frame to go by, and a recording from while it was off is newer.

**Fix.** `standalone/challenge.py`. The relay runs as ever on what it hears, but its slots carry only a challenge, and its viewers get nothing, until a neighbour that is sure of the time answers.

**Test.** `test_g101_a_recording_draws_nothing_from_a_booting_relay_but_challenges`.

**What cannot be fixed.** A recording can still draw the challenge, at a wrong time. Until a relay has sent something new, all that it hears could be a recording, so either it sends once without proof or it never sends. Whoever plays the recording could jam that slot themselves.

I considered adding the time for which the relay was off to its mark. A roof without a battery clock cannot know that, so it serves only to skip the challenge when just the process restarts.

**Cost.** After a power cut each hop waits for a challenge and its answer, which take a slot each. The emulator does not charge for them.

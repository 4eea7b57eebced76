# L108: the replay mark could be behind the air

**Found.** A model found it by reading.

**Cause.** It was first written half a second after the relay joined, and a slow disk delayed it further.

**Fix.** Nothing rests on it now. A recording that is newer than the mark meets the challenge of G101. So the mark is no longer written a second ahead, which had deafened a relay that restarted quickly.

**Test.** G101's test boots a relay with no mark at all.

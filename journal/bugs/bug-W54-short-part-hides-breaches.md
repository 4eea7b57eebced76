# W54: a short part of a copy hid breaches that it could not clear

**Found by** an independent tester, a model, who checked W52's change with planted breaches. In a copy without file times, a short `lost/` hid an outage with no bursts, and a short `events.jsonl` a gateway's packet that was in no picture.

**Cause.** The audit dropped whole clauses after the end of a short part. It did not ask whether the lost rows could have cleared the breach.

**Fix.** No clause is dropped. Where a part is `lacking`, each check assumes the rows that would be kindest to the run, so whatever it still finds is a breach.

| Short part | What is assumed after its end |
|---|---|
| `commits.jsonl` | Every later epoch was committed at once. |
| `events.jsonl` | Everything is mended for hearing, and anything may have failed for service. |
| `lost` | All was heard, but the mesh is not calm, long bursts blocked their links, and a last picture may have been late. |
| `sent`, `pictures` | Relays served what they say, as in a gap. |
| `served` | Each relay served the base layer whenever it could decode it. |

**The same mistake elsewhere.**

- A missing file of `lost` hid a collision in `sent`.
- `cp -r` copies `whole/` last, so its times made a short part look early, and nothing after it was judged.
- W4's doubt took a relay at its word for as long as a lost head-end's packets aired, even if it heard none of them. The trust now ends when its hearing does.
- The other way round: a log with no line left was judged as it stood, and without the end of `events.jsonl` the report still said that no node had crashed.

**Tests.** tests/audit/test_short_parts.py plants eight breaches beside each short part, and cuts each part of a sound lossy run at eight places. The others name W54 in test_missing_files.py and test_unrecorded.py.

**What stays.** Within 2 s before a part's end the same is assumed, since a break is noticed late. A copy that has kept its times is still judged only as far as its oldest part goes, and says so.
Under a cap, an outage with no majority is not shown if the next commit leapt, although its plan may be there.

**Cost.** None to a whole record.

# The record's size

## The problem

Lantern Bay sends about 11 million packets a minute, and `sent` is nearly all of a record. The air must not stall to write it, and
a long run must be able to cap it without the report claiming more than was checked.

## Encoding

One real file of 401,000 rows, with zstd, best of four on a loaded machine:

| Parquet encoding | Bytes a row | Write, ms | Read, ms |
|---|---|---|---|
| Plain | 4.95 | 99 | 42 |
| Dictionary (the default) | 4.12 | 68 | 34 |
| Delta | 4.89 | 47 | 22 |
| Byte-stream split | 4.41 | 60 | 37 |

I began with plain, guessing that dictionaries would be slow on a noisy column like `error_ns`. They were smaller and faster, and
every reader knows them. Even 47 ms is several frames, so a file is encoded on a thread while the next one fills.

## What a cap drops

- Stop recording when full: simple, but an operator loses the failure that they came to look at, and the figures end early.
- Drop the oldest `sent` and `lost` files: the small tables stay whole, so rates and outages cover the entire run.

The second was built. A marker file is made before anything is deleted, so a crash cannot leave a record that silently lacks rows.
`audit` checks the air from the marker on, checks `served` from a second after the next keyframe, and says so in the report. The
cost is that a collision in the dropped part is gone for good, and that events and plans can outgrow a very small cap.

## The rules in 0.5.0

- `mesh.json` marks every relay that was ever a gateway as one. Under a size cap, a line of `commits.jsonl` lists the `drained` relays whenever they change. A simulation syncs its record every 5 s.
- In `sent`, `error_ns` is how late the packet was. Older records have `seq_from` in place of `covers`. A picture's `bytes` include its signature.
- A packet on backhaul is `lost` if the link did not carry it, whether for loss, its capacity, a cut, or because `to` was not live. Its `layer` is 0 without video. Any other is heard 1 frame and `delay_ms`, rounded up to frames, after it was sent, if `to` is live then. It may be passed on by backhaul in that frame, and on the air from the next. Over any n frames a link carries at most n frames' worth of its `mbps`, and one packet. A new capacity, delay or loss holds from the frame of the `apply`.
- In `run`, `loss` and `viewers` hold from exactly their frame, unless the scenario has an `apply` or a `loss` on `"busiest"` or `"all"` links. A drain with `may_strand` is planned first, and so is on record a few tenths of a second after its `at`.
- A drained relay's row has no slots, and leaves those of the following rescue unused.
- A mesh's `added_roofs` lists each roof that `apply` has ever added, in order, with an installed relay on its machine. By that `setup` leaves their viewers' addresses as they are. `follows` is a digest of the installed mesh, so that the file never counts as that one.

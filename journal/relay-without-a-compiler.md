# A standalone relay without a compiler

**Problem.** A relay that fed one other took 0.139 cores and about 250 MB, and 1.6 core-seconds to load. The targets were a tenth of a core while feeding three, 100 MB, and video within 1 s of its start.
The radio's compiled work is under 1 µs a packet. The rest was a codec in Python, and numba's check of some 30 arrays at each of several calls a packet. Numba and SciPy were half of the imports.

## Options

| Option | Verdict |
|---|---|
| Several packets in a datagram, under one tag | Not built. A packet already fills a path of 1,500 bytes. |
| Segmentation offload, or `sendmmsg` | Not built. `sendto` is now a third of the relay's profile, but that includes the bridge and the filter that stand in for the network. It is the next thing to try. |
| numba's own ahead-of-time compiler | Not tried. It needs a C compiler on each roof, and unpacks every array at each call. |
| Make every `native` function lazy | Not built. Its source would be dated at the first call, so an upgrade on disk could put old code in the cache under the new text's checksum. |
| **One compiled call for each packet, through C's calling convention** | Chosen: `mac/alone.py` and `system/linked.py`. The state is laid out once as an array of words, and `ctypes` passes its address. |

The codec became compiled code, from the widths in `mac/layout.py`. It reads a packet in two steps, so that nothing changes before Python has checked the tag.
The Python codec is now `tests/mac/reference_codec.py`. Tests forge packets with it, and require that both accept the same bytes and read the same fields.

## Figures

They are from `benchmarks/over_ip.py`, on a machine whose load was 2 to 3 times its cores. Cores leave out the viewers' server. The compiled codec and the direct calls were not timed apart.

| | Before | Loaded by LLVM | Loaded as a shared library |
|---|---|---|---|
| Cores, feeding none | 0.105 | 0.055, 0.056 | 0.056, 0.057 |
| Cores, feeding one | 0.139 | 0.069 | 0.072 |
| Cores, feeding three | | 0.092, 0.092 | 0.096, 0.100 |
| MB with the viewers' server | over 245 | 179 | 126 |
| Seconds from its start to sending video | | 0.61, 0.68, 0.57 | 0.70, 0.58, 1.03, and six of 0.60 to 0.72 |

In a city of 40, relays that fed three took 0.11 to 0.12 cores at idle priority. Their other links carry the base layer too.

The first figure for memory is PSS, which shares each library among all the relays on the machine, and so flatters. The others count each mapped file once, as a roof of its own would.

The wrong guess was that LLVM would be cheap if it only loaded a file. Importing it touches 45 MB of its library. So `prepare` uses the system's linker if there is one, and LLVM remains for machines that have none.
Of the 80 MB without viewers, about 40 are Python and its libraries before any of this project is imported.

## Costs

The entries inline the whole radio, and take about 100 core-seconds to compile from nothing. The code is for any processor of its family, with no newer instructions.
Only `lanterncast relay` forgoes the compiler. There a `native` function that is no entry stays plain Python, and one that uses an intrinsic cannot run.

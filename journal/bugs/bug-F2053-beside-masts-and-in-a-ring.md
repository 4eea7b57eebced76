# F2053: starvations of 3.0 to 4.2 s beside masts, and in a long ring (partly open)

**Found by** a tester (a model), in simulation. Three of the four cases stopped failing by luck when format 2 came in, so those were traced in 0.5.0.

**one-of-two-masts-dies, 3.5 s: fixed.** Nobody reported the dead mast for 1.7 s. Its last packet had 6 frames of lease left, and a neighbour that promises under 8 was judged as a listener: 11 turns of 31 frames. Short leases and a lossy link make that common.
A relay that streams renews its neighbours' leases itself. So it now calls such a sender down once the promise and the silence of a weak link have passed, unless the epoch has changed since. The test is `test_f2053_...` in tests/relay/test_neighbours.py.
A sender that dies in the last frames before a switch is still judged as a listener.

**mast-many-cuts-mend, 4.2 s: open.** A link was mended, and its end first reported 63% loss, where it lost about 20%. The two roofs behind it were thus faint, and two repairs of 1 s each left them without the base layer. The loss was taken back 1.2 s later and believed after another second. The next repair lit them.
Not tried: hurry a repair for a faint relay that has no video, and believe its crossings at once although it has never said that it is dark.

**mast-one-way-losses-end, 3.28 s: open.** A chain of nine lossy hops came back in a city with a cycle of 32 frames. The plan aired after 0.68 s, and the last four hops then lit 25 to 70 frames apart. That is about a turn for each hop, as in [F8](bug-F8-deep-and-crowded-cities.md); what each relay waited for was not traced.

**long-ring-starves, 3.03 s: open.** A trunk relay's death was committed only after 1.44 s, amid other failures, and the starved roof hung on a sender with one slot and 8% loss. Whether the first cause above explains the wait was not checked.

## On new seeds

The four cases had all stopped failing with no change aimed at three of them. So each was played on other seeds, at 47ed5d85.

| Case | Longest outage or starvation on seeds from 201, s |
|---|---|
| one-of-two-masts-dies | 1.71, 1.44, 1.23 |
| mast-many-cuts-mend | 1.85, 1.87, 1.82, 1.72, 1.93 |
| long-ring-starves | 1.96, 2.59, 2.09, 2.45, 1.80 |
| mast-one-way-losses-end | 2.55, 1.51, 2.47, 1.41, **3.62** |

Five seeds do not show that the second and third kinds are gone. The last is still there, and is now traced.

**Cause.** The chain had missed several epochs while it was cut off, and its return changed no row, so no new table was flooded. Its relays had the time and a lease, and lacked only their rows. Such a relay can ask only in its turn, every 32 frames, over a link that loses a fifth. Three of them waited 0.7 to 1 s each, one after another.
Its feeder offers a whole row only to a neighbour that it does not hear. One that is heard in its turn is offered just the last piece, which probably does not help after several epochs.

**Tried.** Offering those the whole row too (`paths/whole-rows-for-idle-senders.patch`) took seeds 201, 202, 203 and 205 to 1.00, 1.44, 2.87 and 2.26 s. One got worse, and there was no time to judge it on other cities, so it is not in use.

**Test.** `test_f2053_...` in tests/simulation/test_testers_cases.py has seed 205 as an expected failure, beside the first seed. Which seeds fail is luck, so neither is strict.

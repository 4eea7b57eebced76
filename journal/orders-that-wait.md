# Orders that wait, and one ordering of orders

## The problem

Testers lost or revived orders in seven ways, and the store lost no commit in any of them (D2000 to D2003, D2006, D2007, W2032). A page kept waiting orders as tasks in memory, and made each again on top of whatever was newest, for ever. Serials began again after a restore, while epochs leapt.

## One ordering

A new order's serial is at least the store's generation times 2^20. Generations are numbered by the controllers' clocks, so they already could not go back. The commit that leaps the epoch leaps the serial too.

- **Only leaping with the epoch** was the first idea. It is not enough: if every node reboots, nobody remembers an epoch, and nothing leaps.
- **Renumbering at every founding** would need no order to come first. But an empty store would then outrank the copy of a head-end that comes late, which is D2007.
- **Merging** a late copy with newer orders, thing by thing, cannot work for the mesh, whose revisions form one line. So a leader that is behind the air waits for a head-end, without which its commits are useless anyway. All else is merged after all if the other head-end then brings a later copy ([D2403](bugs/bug-D2403-restore-takes-a-stale-head-ends-orders.md)), and orders that 0.5.0 has numbered are dated ([D2407](bugs/bug-D2407-second-upgrade-revives-old-orders.md)).

## Who keeps a waiting order

With every controller down, only the page's disk is left. It has one file for each order. Two pages in one folder, or a copy of the folder, may both hold an order, so nothing relies on a lock. Each order sends under a random number of its own, and the store's receipts and last orders repeat that.

**Not chosen.** Refusing new orders while one waits breaks the promise that an order waits. Leaving them with the controllers that still run fails when none does, and needs the leader to apply changes, which 0.5.0 cannot.

The cost is that only the page which took an order lists it or carries it out. Under the emulator the page is part of the run, and its waiting orders end with that, as the answer says. There one sender gives all orders in turn, so none can be overtaken. Both share the list of outcomes, the check of an `apply`, the rules of a take-back, and all that the leader does.

One order client for both was weighed again, and not built. The emulator's world shows an order from when it is given, since the record dates the promises from then, and its client asks until the store agrees or 3 s are over. A page's world follows the store. One client would have to hold both rules.

## When an order gives way

Comparing the orders with those that it was given against fails, since a roof that was drained and undrained looks untouched. Refusing after any other order is safe, but would drop most waiting orders once two operators work. So the orders list the last order on each of 128 subjects, and one entry for everything older.

An order gives way only once its giver has been answered. Until then it is concurrent with the others, and a refusal would hit any script that alternates between two pages. A page that has read no orders at all has no serial to go by, so entries also have a frame.

**Wrong guesses.** Exempting all of a page's own orders would let a stale file run an order again over its successor, so only earlier ones are exempt. The entry for everything older first took the leapt serial, and so refused every order behind the first. A test caught that. Two new fields made 16, for which msgspec writes a longer header, and so 0.5.0's signatures failed although both were left out. What is signed is now packed anew.

tests/model/test_outbox.py tries every interleaving of one order with four others, missed commits and restarts.

## Format 1

While format 1 is in use, nothing may be stored that 0.5.0 cannot read. That first gave three separate tricks, each weaker than format 2: marker names among the drained, a date in the request's number, and a flag in its last bit. A list of last orders fitted in none, so D2403 stayed open.

All three are now one *annex* (`model/annex.py`): a further entry of `addresses`, which holds the new fields as JSON. Everything else is written once, for format 2.

| Carrier | Why |
|---|---|
| `drained` | 0.5.0 plans anew when that changes, so each notice would cost a plan and end a rescue. |
| `addresses` (chosen) | Its leader stores them unread, and its page passes over ids that the mesh lacks. |

A leader of 0.5.0 lists no last orders, so the sender lists its own under the serial that it expects. A newer leader puts that right, since its serials may leap. The annex names the request that wrote it, so the receipts show whether a page of 0.5.0 has ordered anything since. Such an order counts as one on everything. The model in tests/model/test_outbox.py runs with either leader and either page.

## Under random faults

A tester's random load ran on eight roofs with two head-ends, three controllers and two pages. A copy of it set the pages' clocks ten minutes slow and fast, and added restores: every controller came back with an old or empty disk, half of the time with both head-ends rebooted. Its checker was unchanged.

| Seed | Format | Seconds | Faults | Confirmed | Refused | Left open | Found about orders |
|---|---|---|---|---|---|---|---|
| 11 | 2 | 240 | 42 | 444 | 15 | 68 | Nothing |
| 12 | 1 | 240 | 41 | 358 | 11 | 73 | Nothing |
| 13, harsh | 2 | 200 | 57 | 346 | 11 | 72 | Nothing |

The checker exited 1 each time, for 54 flags that an epoch had gone back on the wire. It sees only 8 bits, in which a leap of 1,000 looks like 24 back. At each flag the pages' running epoch had risen by 1,000 or more. The logs of seed 11 showed a waiting `apply` refused in error, which [is mended](bugs/bug-D2001-waiting-orders-lost.md).

Such a copy was made and run again once watches and the annex were in the store, for 200 s each, two or three at a time. In the last three runs drains and `apply`s asked to be taken back.

| Seed | Format | Faults | Restores | Confirmed | Refused | Left open | Found |
|---|---|---|---|---|---|---|---|
| 21 | 2 | 29 | 5 | 460 | 19 | 24 | [W2785](bugs/bug-W2785-no-orders-just-after-a-restore.md) |
| 22 | 1 | 38 | 4 | 434 | 26 | 26 | W2785 |
| 23 | 2 | 35 | 4 | 425 | 18 | 42 | Nothing |
| 24, with W2785 fixed | 2 | 31 | 5 | 194 | 3 | 69 | Darkness of 6.3 s |
| 25, likewise | 1 | 34 | 3 | 284 | 14 | 78 | Darkness of 5.6 s |

No order was lost, repeated or revived. Each of the 154 flags about the wire was again a leap. Both spells of darkness followed a restore in which every controller and both head-ends had rebooted together. Controllers took about 10 s to answer again in those two runs, so their cores were probably short, but that was not measured.

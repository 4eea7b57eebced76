# Faults, and knowing what really happened

## The problem

`audit` believes `events.jsonl`. If a relay is on record as dead in a frame in which it sent, or as live while an
outsider has stopped it, the verdict is wrong. Kills come from the scenario, from the page, from someone's shell and
from power cuts on other machines, and a stopped relay looks exactly like a slow one to the shard that waits for it.

## Options

- **The shard reads `/proc` when a relay is late.** That works only on the relay's own machine, and a relay that
  sleeps for a control cycle is found late.
- **A timeout alone.** On a busy machine a shard's frame took up to 240 ms with nothing wrong, so a safe timeout
  would cost seconds of real time for every stop.
- **The parent reports.** The kernel tells a parent at once when a child stops, continues or dies. Chosen, with a 2 s
  timeout behind it for a relay that hangs. Only this one was built.

Each role therefore has a keeper, which is also the preloaded parent that makes a restart as quick as a fork. A keeper
waits until each signal of its own has taken effect, so anything else that `waitpid` reports came from outside.
Comparing states in the conductor would race: a quick pause and resume reports "stopped" after the conductor has moved on.

## The order of an event

The radio is switched first, the event is written with the frame that the hub names, and only then is the process
signalled. Signalling first would leave a few frames in which the record and the air disagree. A restart is dated
from the order, not from the radio's boot, so the time to fork and attach counts against the 3 s promise.

A relay's `served` rows go to its keeper over a socket pair as they are made, so SIGKILL loses none. The trap there: if a
process dies with unread messages, Linux fails the peer's next read with `ECONNRESET` although the dead process's
own messages are still queued. The keeper reads on.

The head-end's `pictures` rows once went the same way, and `audit` excused packets without a row near any fault of the head-end. Killing the
head-end never needed that, but losing its keeper did: one that hung for 0.3 s and then died left 92 transmissions with no row. The rows now go to the hub,
on the line that brings the ticks, before their packets go to a gateway, and the excuse is gone. That line has the same trap in another form: asyncio
drops a connection when a write fails, without reading what is left, so a channel now reads it. One gap remains: a partition that parts the head-end from the
air but not from a gateway, between a tick and its answer, can lose a few frames' rows, and `audit` would then fail the run. Closing it means a round trip before each packet.

## Nodes that die as they start

A relay's attachment reaches the conductor by way of its shard, so it can arrive after that process was killed and the next one ordered. Its
detachment then read as the death of the new one. Leaving deaths to the keeper would have cured that, but the stale attachment would still boot the
new process's radio twice, and step its clock. So each restart has a number, the relay gives it when it dials, and an older one is ignored.

Killing the head-end over and over, under load, made `audit` report repeated packet numbers. One that died in its first frames had recorded a
keyframe's whole range, and its successor began inside it. None had repeated on the air, but a record with two pictures on one number cannot show
that. The packetizer now pauses until no successor can begin so low, which only happens in a head-end's first moments. It pauses every
layer, since a base layer that goes ahead alone is served alone until the next keyframe. Over 16 simulated restarts in cities of 40, the
slowest picture took 420 ms with a pause, and 600 ms when the waiting packets were let go in one burst.

## A crash that was recorded as nobody's fault

When a shard crashes, the hub sees its line close and the launcher sees its exit status, and the two reports race to the conductor. I had assumed that the line
always closes first. When it did not, its "outside" overwrote the launcher's "crash", and the run passed its audit. A test met that once on a busy machine; stopping the hub
during the crash shows it every time. The launcher's news now loses the role by itself. If the role seems to be in reach, it is also made to join again, so even news that comes after
the successor has joined is recorded. News sent while the launcher's own line is down is still lost.

## The order of a restart

A fork takes 2 to 5 ms, and a keeper has over a hundred relays. They were started in the mesh file's order, and no controller leads until it hears a gateway.
In a generated 900-relay city whose gateway is number 857, restarting everything on 10 cores of a busy machine, three times each:

| | The head-end has an epoch | Longest outage |
|---|---|---|
| In the file's order, two runs | 0.9 to 1.5 s | 2.2 to 3.0 s |
| From the gateways outward | 0.44 to 0.50 s | 1.9 to 2.1 s |

## Machines that vanish

The conductor cannot tell a dead machine from a partitioned one. It records `pause`, which claims only that the nodes
are not live, and corrects the record from the keeper's roster when one returns. Keepers do not kill their nodes on losing
the conductor: a partitioned controller must stay up to be a fair test of the store.

Checked on five network namespaces with old-town: the leader was partitioned for 7 s, then the next leader lost its link
and its processes and was replaced by an empty one, each within moments of a busy relay's death. The audit was clean, and the
longest outage was 0.44 s. The partition was on record about 1.3 s after it began.

A shard cannot come back, because its physics depends on every frame since 0. Its relays stay dead, and a later `restart`
skips them, so that the record does not call them live.

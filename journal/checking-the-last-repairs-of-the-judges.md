# Checking the last repairs of the judges

The checker is a model that wrote none of what it checked. Nobody else has checked its own repairs, W930 to W932, but for the model that finished them.

## The repairs of [the check before](checking-the-judges-of-cables-and-lines.md)

| Planted | Verdict |
|---|---|
| The standby's wait begins 3.3 s into a starvation, or darkness goes on for 6.5 s after it | Both judges fail it. |
| The gateway is cut off only from the dead head-end | Both fail it. |
| The successor aired for 2 s, or fed only gateways, present or former | **Excused**: [W930](bugs/bug-W930-a-successor-excused-as-a-standby.md) |
| A starvation begins as a cable is pulled | **Shortened**: [W931](bugs/bug-W931-a-pulled-cable-hid-starvation.md) |
| A rescue after recabling | **Misjudged both ways**: [W932](bugs/bug-W932-former-gateways-in-a-rescue.md) |

## The excuses, beside the contract's text

The model that finished those repairs read every excuse of both judges against the promises.

| Excuse | Found | Now |
|---|---|---|
| A wait for the majority, for a standby, or after a successor's loss | The audit granted it after a crash or a hang too, and called promise 4 kept. The run failed only for the crash. | None is granted while a head-end, controller or gateway is down by its own fault. |
| A head-end that has yet to air | In a city of gateways alone the outside checker excused it for ever. | It ends when a relay serves its video. |
| An outage that needs a new plan | The audit took a gateway with no cable, and a former one, for a source of video. So it refused an excuse that the contract grants. | Only cabled gateways are sources. This is kinder. |
| Pictures that a relay skips to play sooner | Forgiven if the only head-end was dead for one frame, but not if it was killed and restarted in the same frame. Video that was back in 1.0 s read as an outage of 3.25 s. | Forgiven in both cases. This is kinder. |
| An `apply` that is refused after it was given | Neither judge knew of such a refusal. | It counts if it is on record by the deadline. This is kinder. |

These were left as they are:

- A controller that has lost its disk is no part of a majority until it can have caught up. The outside checker allows a second for that, and the audit none.
- A cable may feed for 0.5 s after the epoch that drops it, since no record says when it was pulled. That now bears only on promise 3.
- A break that is dated up to 0.5 s before a head-end's loss counts as beginning with it, since a break is dated from the last good picture.

The stricter judges found no breach in the product's simulated runs.

## Refusals

Another model then planted false refusals, and both judges passed them. The mesh from before a refused `apply` is now owed within 3 s, and an access point that it removed is owed video meanwhile. The audit's waits for a witness or for disks no longer excuse an `apply`.
A roof that is switched off for an `apply` that is then refused still counts as unreachable.

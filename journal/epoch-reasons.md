# Storing what each epoch was for

## The problem

The report charged a thinner ladder to the newest failure, or else to the newest standing loss. The page compared the lowest rate with the chart's points of a few seconds before a loss was learnt. Both were wrong as soon as two things had happened (W1007, W1008).

## Options

1. **Better guesses**, with orders among the suspects. Not built: the controllers may wait 15 s before they plan for a loss, and a search may answer an order much later, so no window of time is right.
2. **The trigger of each job.** Not built: a repair that changes nothing commits nothing, and the epoch that pays comes from a later search, whose trigger is a timer.
3. **The difference between what two plans were made for**, worked out by the leader at the commit. Chosen. It needs no change to when the leader plans, and no plan depends on it.

A reason names relays by id, so it can be read without the mesh of its time, and at most eight for each change, so its size does not grow with the city.

## What the difference alone missed

- On old-town-fair a drain of r2 is two epochs, 0.4 s apart: a repair, and a search that lifts the lowest rate again. Nothing differs for the second. So a search that lifts that rate names the epoch in which it fell.
- The first epoch after launch said that demand had changed at 85 access points of a city with no viewers. Reports give a relay's asks sorted, so they had only changed places. Demand is now compared by relay.
- The repair for a killed relay may be committed when only one of its links has been reported. So the report matches a failed link with the death of either end too.
- A new leader does not know the losses and asks that the running plan was made for. It takes those of its own first job, and its first reason says `leader`. A change of loss during the takeover itself is therefore not named.

## One cause for each epoch

An epoch that answers several changes cannot be divided among them without planning for each alone. Its whole cost goes to the gravest (`web/causes.py`).

## The rules in 0.5.0

The leader stores a reason with each epoch: what had changed since the plan before it. `commits.jsonl` keeps it, and the report and the operator's page read it. What a plan takes from anybody is charged to the first of these that its reason has:

| Change | Charged to |
|---|---|
| A guarantee, drain or `apply` | That order |
| A failure | The event that took that relay or link down |
| A search that lifts the lowest rate | Whatever the epoch in which that rate fell was for |
| More loss | The event that gave the link its loss |
| The end of an order, a failure or a loss | Nothing, since it mostly takes back what was gained meanwhile |
| Demand, or any other search | A row of their own |

Records from before 0.5.0 have no reasons, so what their thinner ladders cost is charged to no event.

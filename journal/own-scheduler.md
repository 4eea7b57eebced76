# A researcher's own scheduler

**Problem.** A researcher could write a plan file, but had to make the control turns too, and `simulate` replaced the plan within seconds. The only aim was max-min.

## What the function is given

It gets the mesh, the conditions and a blank plan with the turns. A helper that makes turns from the mesh was the first idea. But a running controller plans on a mesh from which gateways without a cable have been taken, and that mesh could get other turns than the relays are installed with. Handing over the running ones cannot go wrong.

Its result is converted before it is checked. The example returns lists, and numpy's integers are as likely. Neither equals the running plan's tuples, so each call would have been a new epoch.

## Who plans after a failure

| Option | For | Against |
|---|---|---|
| The built-in repair, as for the textbook trees | Small changes | The record then measures the built-in planner |
| **The user's function, for every plan** | It measures what the user wrote | A function that is not deterministic commits at every call |
| **Nobody** (`--keep-plan`) | It measures one plan | A failure that needs a new plan breaks promise 4 |

The last two are both offered. With `--keep-plan` the rescue is off too, since it is another plan. With the example on old-town, a killed and restarted trunk relay gave 8 committed epochs and kept every promise. With `--keep-plan` there was 1.

## A utility

The search is built round raising a floor, a slot at a time, and has no place for another aim. So `planner/utility.py` starts from its plans and trades upper layers between senders on a fixed tree. The utility is of one viewer's Mbps and is summed, so a move's gain is known from the senders that it touched. A function of all the rates at once would need a whole score for each move.

The table has the mean utility of a viewer, with 60 steps. "Max-min" is the better of the search's plans with and without thinning, which is all that picking among existing plans would have given. Uneven audiences are Pareto-distributed.

| Mesh, audience | log: max-min, traded | Mbps: max-min, traded | Share at 6 Mbps: max-min, traded |
|---|---|---|---|
| old-town with uneven loss, even | 0.442, 0.442 | 1.73, 1.85 | 0.006, 0.100 |
| The same, uneven | 0.550, 0.597 | 1.82, 2.45 | 0.001, 0.212 |
| harbor-district, even | 0.796, 0.796 | 2.92, 2.92 | 0.191, 0.191 |
| NYC Mesh, even | 0.450, 0.570 | 1.65, 2.17 | 0.022, 0.154 |
| The same, uneven | 0.525, 0.672 | 1.85, 2.43 | 0.061, 0.182 |
| lantern-bay-tight, even | 0.762, 0.762 | 2.62, 2.62 | 0.050, 0.085 |

Trading gains where the max-min plan is far below what is asked, and nothing where nearly everybody has it. It took 3 to 8 s for up to 200 relays, and 16 to 62 s for 900, on one core of a loaded machine. It never changes the tree, which may leave more to gain.

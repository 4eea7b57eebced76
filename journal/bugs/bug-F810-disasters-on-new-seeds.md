# F810: four disasters on new seeds break promise 4 (open)

**Found by** a model that ran `python -m benchmarks.disasters` on 9889ad5f: 100 runs with `--seed 7300000 --runs 20`, and 40 with `--radios --seed 7301000 --runs 8`. Only these four had a breach.

| Run | `plan` warns | Longest outage or starvation, s | The same on 6ef35f1e |
|---|---|---|---|
| `blip` 7300012 | No | 3.01 | 3.01 |
| `loss` 7301007, `--radios` | No | 4.47 | 3.79 |
| `mass` 7301004, `--radios` | Yes | 4.65 | 4.32 |
| `downpour` 7301004, `--radios` | Yes | 3.68 | 3.84 |

**Cause.** Not traced. The last two may be F8.

**Test.** The second is an expected failure in tests/simulation/test_known_breaches.py.

# Whole shows

**The problem.** Real shows last six hours, and no test ran for more than minutes. `python -m benchmarks.long_show` plays a whole one, simulated or on real processes, and samples every role each minute.

It found [weather in the audit's memory](bugs/bug-Z1740-weather-filled-the-audit.md), [a starved audit](bugs/bug-Z1741-a-simulation-starved-its-audit.md), and [plans that a simulation never let go](bugs/bug-Z1742-a-simulation-held-every-plan.md).

# W2033: which site files were due depended on what one page remembered

**Found by** two testers and a reviewer, all models. A restarted page forgot a roof that had never run. A page that started late wrote another file for a healthy roof. A gateway that was leaving was listed, and `restart --due` then waited for it in vain.

**Cause.** A new roof's birth was the first epoch in which that page had seen it. A silent roof was due only if that page had written its file. The list covered the mesh in force, which holds what is leaving.

**Fix.**

- In format 2 each commit keeps the births (`controller.births`).
- Controllers tell the last site digest of each silent roof. Gateways keep repeating old facts, so a restarted controller learns them too.
- A roof is due if its last statement differs from its file. With no statement at all, it is due if `apply` added it or changed its file. Only the mesh that was applied counts.
- The page writes whichever files differ from what the commit calls for, also after somebody has copied others over them.

**Not chosen.** Births in the standing orders would outlast a lost store. But the leader numbers orders before it knows their epoch, so they would have cost each `apply` another epoch.

**Cost.** Roofs that were added in format 1 get new births when format 2 is turned on, and so do all added roofs if the store is lost. They are then listed as due once, though their old files go on working. In format 1 births still come from the page's folder, and a dead roof that `apply` has touched is listed.

**Tests.** Those named W2033 in tests/standalone/test_any_page.py.

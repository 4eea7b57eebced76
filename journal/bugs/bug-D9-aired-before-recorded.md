# D9: an epoch aired before its commit was on record

**Found by** an independent tester, a model, which killed the leader's etcd within 12 ms of a commit. The project's documents had one more case, 26 frames
late, after SIGTERM of a loaded machine.

**Causes.** `Store.perform` returned its answer even if telling the record had failed. And when the writer's word was lost or late, the date came from a
follower's next look, up to half a second on. That fits the 26 frames, but the case was not repeated.

**Fix.** No answer is given unless the record has been told. A follower dates a commit when it is asked to keep it, which is before it can be shown. The
writer's date is still taken once the commit is settled, and still counts, unless a follower's is earlier and not older than the writer's request.

**Not built:** storing the date in the commit. It would be the date of the request, and the audit could then miss an epoch that aired too early.

**Tests.** `tests/store/test_commit_dates.py`.

**Cost.** A leader whose etcd dies in that window now stops leading, and reads again. If the writer's word is lost, the date may be a little earlier than the
settling.

from pathlib import Path

from lanterncast.emulator.cluster.job import Job
from lanterncast.model.scenario import MAX_SECONDS, Event, Scenario


def test_f1023_a_packed_job_holds_no_event_as_an_object_and_gives_them_all_back():
    events = Event(0.5, "viewers", ap="é", counts=(1, 2)), Event(1, "apply", mesh={"x": [2**70, 0.1]})
    job = Job(Scenario(MAX_SECONDS, seed=7, events=events), Path("record")).packed()
    assert job.scenario == Scenario(MAX_SECONDS, seed=7) and not job.open_ended
    assert job.events() == job.sequel(may_join=False).events() == events
    assert Job(Scenario(MAX_SECONDS), Path("record")).packed().open_ended

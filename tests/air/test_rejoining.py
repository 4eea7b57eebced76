"""A real hub, shard and recorder, of which one ends and is started again. The test is the conductor."""

import asyncio
import os

import pytest
from msgspec.structs import replace

from lanterncast.emulator.air import air_messages as air
from lanterncast.emulator.air.air import Air
from lanterncast.emulator.air.hub import run_hub
from lanterncast.emulator.air.loading import warm_up
from lanterncast.emulator.air.recorder import run_recorder
from lanterncast.emulator.air.replica import Replica
from lanterncast.emulator.cluster.layout import on_this_machine
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import load_mesh
from lanterncast.protocol.net.config import LOOPBACK, Address, Settings
from lanterncast.protocol.net.connections import dial
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.transport import MAX_UNSENT_BYTES, Channel
from lanterncast.system.durable import whole_spans
from tests.cluster.rig import LEAN, PATIENCE_S, eventually

pytestmark = pytest.mark.real_time


class Empty(Replica):
    """A shard with no relays."""

    def made(self, run_id):
        self.hub.send(air.AskSnapshot())

    def restored(self):
        self.restored_in = self.air.frame
        self.gather()

    def gather(self):
        self.hub.send(air.Batch(self.air.frame + 1, b""))


class Cast:
    def __init__(self, cluster, mesh, folder):
        self.cluster, self.mesh, self.folder = cluster, mesh, folder
        self.heard, self.frame = asyncio.Queue(), 0
        self.hub = Channel(air.ToConductor, self.heard.put_nowait)

    def start_shard(self):
        self.replica = Empty(self.mesh, [])
        self.shard = asyncio.create_task(self.replica.follow(self.cluster, "shard 0", self.cluster.hub.host))

    def start_recorder(self):
        self.recorder = asyncio.create_task(run_recorder(self.cluster, self.mesh, self.folder, None))

    async def until(self, holds):
        while not holds(message := await self.heard.get()):
            if isinstance(message, air.Began):
                self.frame, self.recorded = message.frame, message.recorded.frame
                self.hub.send(air.Allow(message.frame + 5))

    async def until_joined(self):
        await self.until(lambda message: message == air.ShardNews(0, "joined"))

    async def let_frames_pass(self, frames):
        goal = self.frame + frames
        await self.until(lambda _: self.frame >= goal)

    async def halt(self):
        """The recorder hangs up first, and saves its last rows a few turns of the loop later."""
        self.hub.send(air.Halt())
        await self.until(lambda message: message == air.Halt())
        for _ in range(100):
            await asyncio.sleep(0)


def play(ladder, folder, story, *, far=False):
    mesh = load_mesh(ladder)

    async def conduct(cluster):
        cast = Cast(cluster, mesh, folder)
        await cast.hub.open(await dial(cluster.hub, cluster.secret, air.CONDUCTOR))
        cast.start_recorder(), cast.start_shard()
        await cast.until_joined()
        cast.hub.send(air.Apply([], (), (), resting=("head-end 0",)))
        cast.hub.send(air.Release())
        await cast.let_frames_pass(10)
        await story(cast)

    with on_this_machine(mesh, 1, Settings(), LOOPBACK, 0) as cluster:
        cluster = replace(cluster, run_id="this run")
        if far:
            group = replace(cluster.groups[0], shard=Address("127.0.0.2", 1))
            cluster = replace(cluster, groups=(group,), relay_groups=())
        warm_up(mesh)
        hub = run_hub(cluster, mesh, air.Physics("this run", mesh.digest, 1, 2, 20))
        asyncio.run(asyncio.wait_for(first_of(hub, conduct(cluster)), PATIENCE_S))


def test_a_shard_rejoins_an_air_whose_snapshot_is_more_than_a_line_holds(ladder, tmp_path, monkeypatch):
    """T13."""
    video, snapshot, restore = os.urandom(MAX_UNSENT_BYTES + (8 << 20)), Air.snapshot, Air.restore

    def restore_with_video(self, snapshots):
        [data] = snapshots
        assert data.startswith(video)
        restore(self, [data[len(video) :]])

    async def story(cast):
        monkeypatch.setattr(Air, "snapshot", lambda self, districts: video + snapshot(self, districts))
        monkeypatch.setattr(Air, "restore", restore_with_video)
        cast.shard.cancel()
        cast.start_shard()
        await cast.until_joined()
        await cast.let_frames_pass(10)
        assert cast.replica.air.frame >= cast.frame - 2

    play(ladder, tmp_path, story)


@pytest.mark.parametrize("far", [False, True], ids=["near", "far"])
def test_a_new_recorder_goes_on_from_a_shards_air_and_can_give_it_back(ladder, tmp_path, monkeypatch, far):
    """T24. Any air may be handed on at once, since each has played every byte of every batch."""
    played, step = [], Air.step

    def note_batch(self, batch, borders):
        played.append((self.frame, bytes(batch)))
        step(self, b"")

    def gather(self):
        self.hub.send(air.Batch(self.air.frame + 1, b"orders of frame %d" % self.air.frame))

    async def story(cast):
        monkeypatch.setattr(Air, "step", note_batch)
        monkeypatch.setattr(Empty, "gather", gather)
        cast.recorder.cancel()
        await cast.let_frames_pass(20)
        back = cast.frame
        cast.start_recorder()
        await cast.until(lambda _: cast.recorded > back)
        cast.shard.cancel()
        cast.start_shard()
        await cast.until_joined()
        assert cast.replica.restored_in >= back
        await cast.let_frames_pass(10)
        last = cast.frame - 3
        await cast.halt()
        (_, first_end), (second_start, second_end) = whole_spans(tmp_path, "air")
        assert first_end < back <= second_start < cast.frame <= second_end
        assert len(set(played)) == len(dict(played))
        assert played.count((last, b"orders of frame %d" % (last - 1))) == 2

    play(ladder, tmp_path, story, far=far)


@pytest.mark.parametrize("away_frames", [110, 112])
def test_a_recorder_that_was_long_away_is_not_waited_for_as_if_it_were_behind(ladder, tmp_path, away_frames):
    """T49. It reports every fifth frame, so one of these could pass by luck, but hardly both."""

    async def story(cast):
        cast.recorder.cancel()
        await cast.let_frames_pass(away_frames)
        cast.start_recorder()
        await asyncio.wait_for(cast.let_frames_pass(30), 30)

    play(ladder, tmp_path, story)


def test_the_run_cannot_go_on_once_every_copy_of_the_air_is_lost(ladder, tmp_path):
    async def story(cast):
        cast.recorder.cancel(), cast.shard.cancel()
        await cast.until(lambda _: False)

    with pytest.raises(UserError, match="state is lost"):
        play(ladder, tmp_path, story)


def test_the_recorder_of_another_run_takes_nobodys_place(ladder, tmp_path):
    """T42."""

    async def story(cast):
        stranger = replace(cast.cluster, run_id="another run")
        other = asyncio.create_task(run_recorder(stranger, cast.mesh, tmp_path / "other", None))
        await cast.let_frames_pass(150)
        await cast.halt()
        other.cancel()
        assert whole_spans(tmp_path, "air")[0][1] >= cast.frame and not (tmp_path / "other").exists()

    play(ladder, tmp_path, story)


def test_a_real_run_outlives_its_recorder_and_names_the_gap(start, ladder):
    """T24."""
    run = start("run", ladder, *LEAN).until_ready()
    eventually(lambda: whole_spans(run.record, "air"), "the first save")
    run.named("lc recorder").kill()
    eventually(lambda: run.status() and len(whole_spans(run.record, "air")) == 2, "a second recorder")
    run.let_frames_pass(250)

    report = run.stop()
    assert report["ok"] and report["air_gaps"] and not report["whole"]


def test_a_recorder_that_is_stopped_from_outside_holds_up_nothing(start, ladder):
    """T41."""
    run = start("run", ladder, *LEAN).until_ready()
    run.named("lc recorder").suspend()
    run.let_frames_pass(300)
    assert run.stop()["whole"]


HANGS = """
import time
from lanterncast.emulator.air import recorder
played = recorder._Recorder.played
def hang_once(self):
    played(self)
    while self.air.frame == 400:
        {hang}
recorder._Recorder.played = hang_once
import lanterncast.__main__
"""


@pytest.mark.parametrize("hang", ["time.sleep(600)", "pass"], ids=["asleep", "in a loop"])
def test_a_recorder_that_hangs_is_replaced(start, ladder, hang):
    """T55."""
    run = start("run", ladder, *LEAN, program=("-c", HANGS.format(hang=hang)))
    eventually(lambda: run.status() and len(whole_spans(run.record, "air")) == 2, "a second recorder")
    run.let_frames_pass(250)
    assert "recorder hangs" in run.stderr

"""Breaches to plant in a sound record of the ring, each with the clauses that must catch it."""

import numpy as np

from tests.outside.hearing import Hearing
from tests.outside.record import World
from tests.outside.ring import (
    GATE,
    RELAYS,
    ROOFS,
    B,
    befall,
    keep_rows,
    say_served,
    silence_video,
    video_row,
)


def an_epoch_goes_on_air_before_its_commit(record):
    last_run = next(commit for commit in record.commits if commit["epoch"] == record.sent["epoch"].max())
    last_run["frame"] = record.last


def a_relay_mixes_epochs(record):
    record.sent["epoch"][video_row(record)] += 1


def a_relay_takes_the_gateways_slot(record):
    record.sent["slot"][video_row(record)] = record.plans[1]["relays"]["gate"]["slots"][0][0]


def a_relay_pools_a_layer_that_its_row_does_not_send(record):
    sent, row = record.sent, video_row(record)
    slots = record.plans[sent["epoch"][row]]["relays"][RELAYS[sent["relay"][row]]]["slots"]
    slots[:] = [slots[0] + slots[1]]


def a_relay_pools_its_turn(record, layer=1):
    sent = record.sent
    row = np.flatnonzero((sent["layer"] == 0) & (sent["relay"] == GATE) & (sent["frame"] >= 300))[0]
    sent["layer"][row], sent["seq"][row] = layer, 0


def a_turn_carries_video(record):
    a_relay_pools_its_turn(record, layer=0)


def control_is_listed_under_another_slots_layer(record):
    row = video_row(record)
    record.sent["layer"][row], record.sent["seq"][row] = 1, -1


def a_misconfigured_relay_speaks(record):
    befall(
        record,
        {"frame": 290, "do": "kill", "relays": ["b"]},
        {"frame": 290, "do": "restart", "relays": ["b"], "misconfigured": True},
    )


def quality_flaps_under_standing_bursts(record):
    quality_flaps_under_standing_loss(record, burst_ms=100)


def quality_flaps_under_standing_loss(record, **bursts):
    befall(record, {"frame": 50, "do": "loss", "rate": 0.2, "links": [["c", "d"]], **bursts})
    say_served(record, B, *((550 + record.delay + 20 * i, 1 + i % 2) for i in range(6)))


def slow_air_is_said_to_keep_promise_4(record):
    record.report["real_time_factor"] = 0.89


def a_simulation_is_said_not_to_show_it(record):
    record.report["verdicts"]["4"] = "not shown"


def slow_air_hides_a_breach(record):
    record.report |= {"real_time_factor": 0.5, "verdicts": {"4": "not shown"}, "breaches": [{"promise": 4}]}


def a_clock_is_late(record):
    row = video_row(record)
    record.sent["error_ns"][row] = (record.sent["slot"][row + 1] - record.sent["slot"][row]) * 83_333 - 70_000


def a_clock_is_late_but_hits_nothing(record):
    record.sent["error_ns"][video_row(record)] = 4001


def a_plan_shares_a_slot(record):
    rows = record.plans[1]["relays"]
    rows["b"]["turns"] = rows["c"]["turns"]


def a_later_plan_moves_the_turns(record):
    plan = record.plans[max(record.plans)]
    plan["relays"]["b"]["turns"], plan["relays"]["c"]["turns"] = (plan["relays"][n]["turns"] for n in "cb")


def a_commit_goes_back(record):
    record.commits.append({"epoch": 1, "frame": record.last})


def a_commit_changes(record):
    record.second_versions.append("1.again")


def a_relay_returns_to_an_old_epoch(record):
    record.sent["epoch"][-1] = 1


def a_child_outdoes_its_parent(record):
    record.plans[1]["relays"]["gate"]["slots"].pop()


def a_relay_invents_video(record):
    record.sent["seq"][video_row(record)] += 50


def a_cut_off_relay_claims_to_serve(record):
    record.events.insert(0, {"frame": 300, "do": "cut", "links": [["a", "b"], ["b", "c"]]})


def a_relay_is_dark_for_just_too_long(record):
    say_served(record, B, (300, 0), (601, 2))


def relays_report_a_long_outage_as_a_short_one(record):
    """Their rows are within what a sleeping relay is allowed."""
    hearing = Hearing(record, World(record))
    keyframe = np.flatnonzero(hearing.keyframe & (hearing.made > 600))[0]
    back = hearing.ready[:, 0, keyframe].max()
    silence_video(record, back - 308, hearing.made[keyframe])
    for relay in ROOFS:
        say_served(record, relay, (back - 298, 0), (back, 1))


def relays_date_a_break_from_a_keyframe_that_they_held(record):
    made = record.pictures["frame"][(record.pictures["keyframe"] > 0) & (record.pictures["frame"] > 300)][0]
    silence_video(record, made + 20, record.frames)
    keep_rows(record.served, record.served["frame"] < 300)
    for relay in ROOFS:
        say_served(record, relay, (made - 50, 1), (made + 55, 2), (made + 56, 0))


def resumed_relays_never_take_back_their_claims(record):
    roofs = [RELAYS[relay] for relay in ROOFS]
    befall(
        record,
        {"frame": 300, "do": "pause", "relays": roofs},
        {"frame": 320, "do": "resume", "relays": roofs},
    )
    silence_video(record, 300, record.frames)
    keep_rows(record.served, record.served["frame"] < 300)


def the_encoder_stalls_and_numbers_on(record):
    pictures = record.pictures
    keep_rows(pictures, (pictures["frame"] < 300) | (pictures["frame"] >= 700))
    pictures["picture"] = np.unique(pictures["picture"], return_inverse=True)[1]


def a_picture_is_larger_than_its_packets(record):
    record.pictures["bytes"][100] += 1000


def a_relay_streams_an_old_epoch_just_after_a_failure(record):
    sent = record.sent
    switch = sent["frame"][sent["epoch"] > 1].min()
    befall(record, {"frame": int(switch) - 1, "do": "pause", "controllers": [0]})
    sent["epoch"][(sent["relay"] == GATE) & (sent["frame"] < switch + 10)] = 1


def quality_flaps(record):
    say_served(record, B, *((200 + record.delay + 50 * i, 1 + i % 2) for i in range(6)))


def quality_flaps_behind_a_falling_ask(record, ask_frame=220):
    """Asking for less does not make the way back up a first step."""
    for frame, counts in ((60, [0, 1]), (ask_frame, [1, 0])):
        befall(record, {"frame": frame + record.delay, "do": "viewers", "ap": "at-b", "counts": counts})
    changes = (200, 0), (250, 1), (300, 0), (350, 1), (400, 0), (910, 1)
    say_served(record, B, *((frame + record.delay, layers) for frame, layers in changes))


def quality_flaps_in_step_with_the_ask(record):
    quality_flaps_behind_a_falling_ask(record, ask_frame=250)


def the_report_flatters(record):
    record.report["worst_served_mbps"] += 0.02


def a_repair_hides_its_outage(record):
    say_served(record, B, (record.report["repairs"][0]["frame"] + 200, 0), (record.last - 100, 2))


def a_relay_forwards_without_a_whole_slot_between(record):
    sent, row = record.sent, video_row(record)
    same = (sent["layer"] == 2) & (sent["seq"] == sent["seq"][row]) & (sent["relay"] == GATE)
    heard = np.flatnonzero(same)[0]
    sent["frame"][row], sent["slot"][row] = sent["frame"][heard], sent["slot"][heard] + 1


def a_relay_codes_without_time_to_think(record):
    row = video_row(record)
    record.sent["seq_from"][row] = record.sent["seq"][row] - 3


def a_relay_codes_a_block_with_a_hole(record):
    sent, row = record.sent, video_row(record)
    sent["seq_from"][row] = sent["seq"][row] - 20
    keep_rows(sent, (sent["layer"] != 2) | (sent["seq"] != sent["seq"][row] - 10))


def a_block_is_too_long(record):
    row = video_row(record)
    record.sent["seq_from"][row] = record.sent["seq"][row] - 64


def a_plan_grows_a_layer(record):
    record.plans[1]["ladder"] = [1, 3]


def a_plan_thins_a_layer_but_the_encoder_does_not(record):
    for plan in record.plans.values():
        plan["ladder"] = [1, 1]


def the_encoder_thins_a_layer_but_the_report_does_not(record):
    record.pictures["slots"][:] = 1


def a_change_of_ladder_costs_a_picture(record):
    record.plans[99] = record.plans[1] | {"epoch": 99, "ladder": [1, 1]}
    frame, late = record.sent["frame"] - record.delay, 2 * record.delay
    record.sent["epoch"][(frame >= 400) & (frame < 800)] = 99
    say_served(record, B, (410 + late, 1), (450 + late, 2))


def a_link_loses_nothing_of_what_the_mesh_says(record):
    record.launch_way_loss[:] = 0.1


def a_relay_is_dark_behind_links_that_are_just_usable(record):
    befall(record, {"frame": 290, "do": "loss", "rate": 0.2})
    a_relay_is_dark_for_just_too_long(record)


def quality_flaps_on_a_link_that_was_always_lossy(record):
    record.launch_way_loss[:, 0] = 0.05
    say_served(record, B, *((550 + record.delay + 20 * i, 1 + i % 2) for i in range(6)))


def quality_flaps_long_after_a_failure(record):
    befall(record, {"frame": 50, "do": "kill", "controllers": [2]})
    say_served(record, B, *((600 + record.delay + 20 * i, 1 + i % 2) for i in range(6)))


def lose_some(record, **fields):
    """Relay a loses packets from the gateway, but never two in a row."""
    befall(record, {"frame": 0, "do": "loss", "rate": 0.1, "links": [["gate", "a"]], **fields})
    rows = np.flatnonzero(record.sent["relay"] == GATE)[::5]
    frame, slot = record.sent["frame"][rows], record.sent["slot"][rows]
    record.lost = {"frame": frame, "slot": slot, "relay": 0 * rows + 1, "sender": 0 * rows}


def bursts_come_one_packet_at_a_time(record):
    lose_some(record, burst_ms=100)


def bursts_spare_a_packet_in_their_midst(record):
    """They last 20 frames, and take a tenth of the time."""
    befall(record, {"frame": 0, "do": "loss", "rate": 0.1, "links": [["gate", "a"]], "burst_ms": 200})
    rows = np.flatnonzero((record.sent["relay"] == GATE) & (record.sent["frame"] % 200 // 20 == 5))
    rows = np.delete(rows, 30)
    frame, slot = record.sent["frame"][rows], record.sent["slot"][rows]
    record.lost = {"frame": frame, "slot": slot, "relay": 0 * rows + 1, "sender": 0 * rows}


def bursts_never_come(record):
    befall(record, {"frame": 0, "do": "loss", "rate": 0.6, "burst_ms": 20})


def a_clean_link_loses_packets(record):
    lose_some(record, links=[["c", "d"]])


def a_node_crashes(record):
    befall(record, {"frame": 300, "do": "kill", "controllers": [2], "cause": "crash"})


def the_air_stands_still(record):
    record.pacing = [{"frame": 300, "wall_s": 3.0}, {"frame": 301, "wall_s": 6.1}]


def the_report_hides_darkness(record):
    record.report["dark_ap_s"] -= 0.1
    record.report["dark_aps_max"] -= 1


def the_report_overlooks_a_link_that_became_unusable(record):
    befall(record, {"frame": 300, "do": "loss", "rate": 0.21, "links": [["b", "c"]]})


def the_run_counts_before_a_relay_has_had_a_picture(record):
    keep_rows(record.served, record.served["relay"] != B)
    say_served(record, B, (record.first + 10, 2))


PLANTED = [
    (the_run_counts_before_a_relay_has_had_a_picture, {"4 cold-start"}),
    (a_relay_forwards_without_a_whole_slot_between, {"model takes-time-to-forward"}),
    (a_relay_codes_without_time_to_think, {"model takes-time-to-forward"}),
    (a_relay_codes_a_block_with_a_hole, {"3 sends-what-it-heard"}),
    (a_block_is_too_long, {"model block-size"}),
    (a_plan_grows_a_layer, {"1 valid-plan"}),
    (a_plan_thins_a_layer_but_the_encoder_does_not, {"ladder encoder-follows"}),
    (the_encoder_thins_a_layer_but_the_report_does_not, {"report worst_served_mbps"}),
    (a_change_of_ladder_costs_a_picture, {"ladder costs-no-picture"}),
    (a_link_loses_nothing_of_what_the_mesh_says, {"model loss-rate"}),
    (a_relay_is_dark_behind_links_that_are_just_usable, {"4 base-in-3-s"}),
    (quality_flaps_on_a_link_that_was_always_lossy, {"steady-quality-on-lossy-links"}),
    (quality_flaps_long_after_a_failure, {"steady-quality"}),
    (bursts_come_one_packet_at_a_time, {"model bursts"}),
    (bursts_spare_a_packet_in_their_midst, {"model bursts"}),
    (bursts_never_come, {"model loss-rate"}),
    (a_clean_link_loses_packets, {"1 nothing-lost-without-loss"}),
    (a_node_crashes, {"node neither-crashes-nor-hangs"}),
    (the_air_stands_still, {"4 air-moves", "report longest_stall_s"}),
    (the_report_hides_darkness, {"report dark_ap_s", "report dark_aps_max"}),
    (the_report_overlooks_a_link_that_became_unusable, {"report repairs"}),
    (an_epoch_goes_on_air_before_its_commit, {"1 epoch-is-committed"}),
    (a_relay_mixes_epochs, {"1 one-epoch-a-frame", "1 switch-together"}),
    (a_relay_takes_the_gateways_slot, {"1 slot-is-given", "1 no-shared-slot"}),
    (a_relay_pools_a_layer_that_its_row_does_not_send, {"1 slot-is-given"}),
    (a_relay_pools_its_turn, {"1 slot-is-given"}),
    (a_turn_carries_video, {"1 no-video-in-a-turn"}),
    (control_is_listed_under_another_slots_layer, {"1 slot-is-given"}),
    (a_misconfigured_relay_speaks, {"model the-dead-are-silent"}),
    (quality_flaps_under_standing_loss, {"steady-quality-on-lossy-links"}),
    (slow_air_is_said_to_keep_promise_4, {"report verdict"}),
    (a_simulation_is_said_not_to_show_it, {"report verdict"}),
    (slow_air_hides_a_breach, {"report verdict"}),
    (a_clock_is_late, {"1 no-overlap", "report collisions"}),
    (a_clock_is_late_but_hits_nothing, {"clock within-half-the-guard"}),
    (a_plan_shares_a_slot, {"1 valid-plan"}),
    (a_later_plan_moves_the_turns, {"1 turns-stay"}),
    (a_commit_goes_back, {"2 commits-rise"}),
    (a_commit_changes, {"2 commits-stay"}),
    (a_relay_returns_to_an_old_epoch, {"2 relay-epoch-rises"}),
    (a_child_outdoes_its_parent, {"3 layers-never-rise"}),
    (a_relay_invents_video, {"3 sends-what-it-heard"}),
    (a_cut_off_relay_claims_to_serve, {"3 serves-what-it-heard"}),
    (a_relay_is_dark_for_just_too_long, {"4 base-in-3-s", "report longest_outage_s"}),
    (relays_report_a_long_outage_as_a_short_one, {"4 base-in-3-s"}),
    (resumed_relays_never_take_back_their_claims, {"3 serves-what-it-heard"}),
    (the_encoder_stalls_and_numbers_on, {"model picture-rate", "4 base-in-3-s"}),
    (a_picture_is_larger_than_its_packets, {"model pictures-fit-their-packets"}),
    (a_relay_streams_an_old_epoch_just_after_a_failure, {"1 one-plan-on-the-air"}),
    (quality_flaps, {"steady-quality"}),
    (quality_flaps_behind_a_falling_ask, {"steady-quality"}),
    (quality_flaps_in_step_with_the_ask, {"steady-quality"}),
    (the_report_flatters, {"report worst_served_mbps"}),
    (a_repair_hides_its_outage, {"report repairs"}),
]
UNDELAYED = [
    (quality_flaps_under_standing_bursts, {"steady-quality-on-lossy-links"}),
    (relays_date_a_break_from_a_keyframe_that_they_held, {"3 serves-what-it-heard"}),
]

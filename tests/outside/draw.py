"""Which city and which faults a seed stands for. Seeds are cited, so what one draws must never change."""

import random

from .city import draw_city, draw_city_with_a_valley, draw_city_with_hubs
from .disasters import DISASTERS, ODDITIES, TAKEOVERS, draw_disasters
from .schedule import EPISODES, Schedule, draw_schedule
from .weather import WEATHER, roughened

FIRST_DISASTER_SEED, FIRST_ROUGH_SEED, FIRST_ODD_SEED = 10**6, 2 * 10**6, 3 * 10**6
FIRST_STANDBY_SEED = 4 * 10**6
OFFSETS_MS = (10_000, 400_000, 86_400_000)
CALM_EVERY = 6  # such a city has churn only, for long enough to count a minute's switches
ROUGH_CALM_EVERY = 7
SECONDS, CALM_SECONDS, DISASTER_SECONDS = 45, 65, 60
DISASTER_CITIES = (draw_city_with_hubs, draw_city, draw_city_with_hubs, draw_city_with_a_valley)


def draw_trial(
    seed: int,
    relays: int | None = None,
    seconds: int | None = None,
    episodes: list[str] | None = None,
    controllers: int | None = None,
) -> tuple[dict, Schedule]:
    """`episodes` are all everyday ones, all disasters or all weather, and suit the city of any seed."""
    if seed < FIRST_DISASTER_SEED:
        mesh, usual = draw_city(seed, relays or random.Random(seed).randint(40, 250)), EPISODES
        if episodes is None and seed % CALM_EVERY == 0:
            seconds, episodes = CALM_SECONDS, []
    elif FIRST_ROUGH_SEED <= seed < FIRST_ODD_SEED:
        city = DISASTER_CITIES[seed % len(DISASTER_CITIES)]
        mesh, usual = roughened(seed, city(seed, relays or random.Random(seed).randint(60, 300))), WEATHER
        if episodes == [] or (episodes is None and seed % ROUGH_CALM_EVERY == 0):
            return mesh, draw_disasters(seed, mesh, seconds or CALM_SECONDS, (), controllers)
    else:
        city = DISASTER_CITIES[seed % len(DISASTER_CITIES)]
        mesh, usual = city(seed, relays or random.Random(seed).randint(120, 400)), DISASTERS
        if seed >= FIRST_STANDBY_SEED:
            usual = (*TAKEOVERS, "active_head_end_is_lost", "city_reboots")
        elif seed >= FIRST_ODD_SEED:
            usual = (*ODDITIES, "city_reboots", "all_relays_fail")
    names = usual if episodes is None else tuple(episodes)
    if set(names) & {*DISASTERS, *ODDITIES, *TAKEOVERS, *WEATHER}:
        schedule = draw_disasters(seed, mesh, seconds or DISASTER_SECONDS, names, controllers)
    else:
        schedule = draw_schedule(seed, mesh, seconds or SECONDS, names, controllers)
    if seed >= FIRST_STANDBY_SEED or set(names) & set(TAKEOVERS):
        schedule.header["head_ends"] = 2
    elif seed >= FIRST_ODD_SEED:
        schedule.header["offset_ms"] = OFFSETS_MS[seed % len(OFFSETS_MS)]
    return mesh, schedule

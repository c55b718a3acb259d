"""Named schedules of drains and faults. Every machine derives the same one from the seed."""

import itertools
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial

NODES = [f"node-{server_id}" for server_id in range(1, 5)]
ROUTERS = ["router-1", "router-2"]
# After the clients' first 2,000 handshakes, which can delay their own thread by 300 ms.
FIRST_DRAIN_S = 7.5
MAX_SHORT_OUTAGE_S = 2.5
# Longer than every failure detector's timeout, and far below every client's idle timeout.
LONG_OUTAGE_S = 4.8
OUTAGE_PERIOD_S = 7
# Arguments of `quic-handoff keys`. An old connection ID key must outlast the idle timeout.
KEY_ROTATION = [
    *(f"{step} site" for step in ("add", "activate", "retire")),
    *(f"{step} connection-id" for step in ("add", "activate")),
    *(f"{step} token" for step in ("add", "activate", "retire")),
]
# The source's action, a fault or upgrade, the member that has it, and the seconds until the next.
SINGLE_FAULTS = [
    ("drain-to-peer", "", "source", 3),
    ("upgrade", "upgrade", "router", 7),
    ("drain-kill", "", "source", 5),
    ("", "crash", "source", 5),
    ("drain-undrain", "mute", "target", 12),
    ("sigterm", "", "source", 5),
    ("drain-kill", "pause", "target", 8),
    ("drain-kill", "crash", "target", 7),
    ("drain-kill", "isolate", "source", 8),
    ("drain-kill", "crash", "source", 6),
    ("drain-kill", "crash", "router", 5),
    ("drain-kill", "repeated-pause", "source", 8),
]
# The same columns but the last, for a site with replication. Each node is an owner and a standby.
TAKEOVERS = [
    ("", "pause", "source"),
    ("drain-kill", "power-loss", "target"),
    ("", "crash", "source"),
    ("drain-kill", "isolate", "source"),
    ("", "crash", "router"),
    ("drain-kill", "crash", "source"),
    ("", "isolate", "source"),
    ("drain-kill", "pause", "target"),
    ("upgrade", "", "source"),
    ("", "power-loss", "source"),
    ("sigterm", "crash", "target"),
    ("drain-kill", "pause", "router"),
    ("drain-kill", "pause", "source"),
    ("drain-kill", "isolate", "target"),
    ("", "repeated-pause", "source"),
]
# From the end of an outage until its member has restarted and every connection is protected again.
TAKEOVER_RECOVERY_S = 4
# `site.eviction_timeout` in the plan `evictions`. The other plans keep the default.
EVICTION_TIMEOUT_S = 3
EVICTING_OUTAGE_S = 6


@dataclass(frozen=True)
class Step:
    time_s: float
    member: str
    action: str
    duration_s: float = 0.0
    # The other member of a link or a drain, the action after an upgrade, the cause of an eviction, or an element of `KEY_ROTATION`.
    argument: str = ""


def generate_plan(name: str, seed: int, duration_s: float) -> list[Step]:
    steps = PLANS[name](random.Random(seed), duration_s)
    return sorted(steps, key=lambda step: step.time_s)


def choose_nodes(generator: random.Random, sources: list[str]) -> tuple[str, str]:
    """Returns a source and another node, and moves the source to the end of `sources`."""
    # The nodes that were drained longest ago hold the most connections.
    source = sources.pop(generator.randrange(2))
    peer = generator.choice(sources)
    sources.append(source)
    return source, peer


def generate_drain(
    generator: random.Random, time_s: float, source: str, peer: str
) -> Iterator[Step]:
    """Drains `source`. Some drains are cancelled, and some overlap with a drain of `peer`."""
    action = generator.choice(["drain-kill", "drain-kill", "drain-undrain", "sigterm"])
    yield Step(time_s, source, action)
    if generator.random() < 0.25:
        yield Step(time_s + generator.uniform(0, 0.3), peer, "drain-undrain")
    if action == "drain-undrain" and generator.random() < 0.5:
        yield Step(time_s + generator.uniform(0.05, 0.3), source, "undrain")


def choose_fault_delay_s(generator: random.Random) -> float:
    """Returns a time after the start of a drain at which batches are likely to be in flight."""
    return 0.03 + 0.3 * generator.random() ** 2


def choose_victim(generator: random.Random, fault: str, source: str, peer: str) -> str:
    victims = [source, peer]
    if fault in ("pause", "crash"):
        victims.append(generator.choice(ROUTERS))
    return generator.choice(victims)


def generate_random_faults(
    generator: random.Random, duration_s: float
) -> Iterator[Step]:
    """A drain every 2 to 4 s. Faults start after a third of the run, and crashes after two."""
    time_s = FIRST_DRAIN_S
    sources = list(NODES)
    while time_s < duration_s - 3:
        source, peer = choose_nodes(generator, sources)
        yield from generate_drain(generator, time_s, source, peer)
        if time_s >= duration_s // 3:
            for _ in range(generator.choice([0, 1, 1, 1, 2])):
                faults = ["pause", "repeated-pause", "isolate", "cut-link"]
                if time_s >= duration_s * 2 // 3:
                    faults += ["crash"] * 4
                fault = generator.choice(faults)
                victim = choose_victim(generator, fault, source, peer)
                outage_s = MAX_SHORT_OUTAGE_S * generator.uniform(0.15, 1) ** 2
                if generator.random() < 0.25:
                    outage_s = LONG_OUTAGE_S
                other = peer if victim == source else source
                delay_s = choose_fault_delay_s(generator)
                yield Step(time_s + delay_s, victim, fault, outage_s, other)
        time_s += generator.uniform(2, 4)


def generate_repeated_outages(
    generator: random.Random, duration_s: float
) -> Iterator[Step]:
    """A drain every 7 s, and in each but the first a pause or partition of 4.8 s. No crash."""
    time_s = FIRST_DRAIN_S
    sources = list(NODES)
    while time_s < duration_s - 3:
        source, peer = choose_nodes(generator, sources)
        yield from generate_drain(generator, time_s, source, peer)
        if time_s > FIRST_DRAIN_S:
            fault = generator.choice(["pause", "isolate"])
            victim = choose_victim(generator, fault, source, peer)
            yield Step(
                time_s + choose_fault_delay_s(generator), victim, fault, LONG_OUTAGE_S
            )
        time_s += OUTAGE_PERIOD_S


def generate_maintenance(generator: random.Random, duration_s: float) -> Iterator[Step]:
    """Drains over faulty peer links, other commands, and new keys. No member has an outage."""
    for index, rotation_step in enumerate(KEY_ROTATION):
        time_s = duration_s * (index + 1) / (len(KEY_ROTATION) + 1)
        for member in NODES + ROUTERS:
            yield Step(
                time_s + generator.random(), member, "load-keys", argument=rotation_step
            )
    time_s = FIRST_DRAIN_S
    sources = list(NODES)
    while time_s < duration_s - 5:
        source, peer = choose_nodes(generator, sources)
        yield Step(time_s - 0.5, source, "inspect")
        yield from generate_drain(generator, time_s, source, peer)
        fault = generator.choice(["cut-link", "one-way-cut", "lossy-link"])
        fault_time_s = time_s + generator.uniform(-0.1, 0.2)
        fault_duration_s = generator.uniform(0.5, MAX_SHORT_OUTAGE_S)
        victim, other = generator.sample([source, peer], 2)
        yield Step(fault_time_s, victim, fault, fault_duration_s, other)
        if fault == "lossy-link":
            yield Step(fault_time_s, other, fault, fault_duration_s, victim)
        third_node = generator.choice(
            [node for node in NODES if node not in (source, peer)]
        )
        command = generator.choice(["rebalance", "canary", "cordon"])
        yield Step(time_s + 3, third_node, command, 0.5)
        time_s += generator.uniform(4.5, 5.5)


def generate_single_faults(
    generator: random.Random, duration_s: float
) -> Iterator[Step]:
    """One operation or fault at a time, in a fixed order, each with time to recover from it."""
    time_s = FIRST_DRAIN_S
    sources = list(NODES)
    for action, fault, role, period_s in itertools.cycle(SINGLE_FAULTS):
        if time_s >= duration_s - 3:
            return
        # The nodes that were emptied longest ago hold the most connections.
        source, peer, *_, emptiest = sources
        victim = {
            "source": source,
            "target": emptiest,
            "router": generator.choice(ROUTERS),
        }[role]
        if action:
            yield Step(
                time_s,
                source,
                action,
                argument=peer if action == "drain-to-peer" else "",
            )
        if fault == "mute":
            yield Step(time_s - 0.3, victim, fault, LONG_OUTAGE_S)
        elif fault:
            yield Step(
                time_s + choose_fault_delay_s(generator),
                victim,
                fault,
                MAX_SHORT_OUTAGE_S,
            )
        emptied = {victim} if fault == "crash" else set()
        if action.startswith(("drain", "sigterm")):
            emptied.add(source)
        sources.sort(key=lambda node: node in emptied)
        time_s += period_s


def generate_takeovers(generator: random.Random, duration_s: float) -> Iterator[Step]:
    """A drain, and then one failure at a time, with or without another drain."""
    sources = generator.sample(NODES, len(NODES))
    time_s = FIRST_DRAIN_S
    for action, fault, role in itertools.chain(
        [("drain-kill", "", "source")], itertools.cycle(TAKEOVERS)
    ):
        if time_s >= duration_s - 3:
            return
        # The nodes that were emptied longest ago hold the most connections.
        source, *_, emptiest = sources
        router = generator.choice(ROUTERS)
        victim = {"source": source, "target": emptiest, "router": router}[role]
        outage_s = 0.0
        if action:
            yield Step(time_s, source, action)
        if fault:
            is_long = time_s > 30 and generator.random() < 0.3
            outage_s = LONG_OUTAGE_S if is_long else generator.uniform(1.2, 1.8)
            yield Step(
                time_s + choose_fault_delay_s(generator), victim, fault, outage_s
            )
        sources.sort(key=lambda node: node in (source, victim))
        time_s += outage_s + TAKEOVER_RECOVERY_S


def generate_interrupted_upgrades(
    generator: random.Random, duration_s: float
) -> Iterator[Step]:
    """Upgrades in place that a drain, SIGTERM or crash interrupts, each followed by a peer's crash."""
    sources = list(NODES)
    actions = itertools.cycle(["drain-kill", "crash", "sigterm"])
    for time_s, action in zip(range(8, int(duration_s) - 10, 11), actions):
        source, peer = choose_nodes(generator, sources)
        yield Step(time_s, source, "upgrade", argument=action)
        yield Step(time_s + 6, peer, "crash")


def generate_crashes(generator: random.Random, duration_s: float) -> Iterator[Step]:
    """A crash every 7 s, with each proof of death in turn, between two drains."""
    sources = list(NODES)
    yield Step(FIRST_DRAIN_S, choose_nodes(generator, sources)[0], "drain-kill")
    actions = itertools.cycle(["crash", "report-exit", "declare-dead"])
    for time_s, action in zip(
        range(11, int(duration_s) - 10, OUTAGE_PERIOD_S), actions
    ):
        yield Step(time_s, choose_nodes(generator, sources)[0], action)
    yield Step(duration_s - 4, choose_nodes(generator, sources)[0], "drain-kill")


def generate_evictions(generator: random.Random, duration_s: float) -> Iterator[Step]:
    """Outages that must evict their node, and between them a short and a wide one that must not."""
    sources = generator.sample(NODES, len(NODES))
    yield Step(FIRST_DRAIN_S, sources[-1], "drain-kill")
    time_s = FIRST_DRAIN_S + 4
    for fault in itertools.cycle(["pause", "short", "power-loss", "wide", "isolate"]):
        if time_s + EVICTING_OUTAGE_S > duration_s - 3:
            return
        outage_s: float = EVICTING_OUTAGE_S
        if fault == "short":
            outage_s = EVICTION_TIMEOUT_S - 1
            yield Step(time_s, sources[0], "pause", outage_s)
        elif fault == "wide":
            yield from (Step(time_s, node, "pause", outage_s) for node in sources[:2])
        else:
            yield Step(time_s, sources[0], "evict", outage_s, fault)
            sources.append(sources.pop(0))
        time_s += outage_s + 5


def generate_shutdowns(generator: random.Random, duration_s: float) -> Iterator[Step]:
    """SIGTERM to one node, to two and to all four at once, and an upgrade in place of all four."""
    sources = generator.sample(NODES, len(NODES))
    events = [("sigterm", 1), ("sigterm", 2), ("sigterm", 4), ("upgrade", 4)]
    for time_s, (action, count) in zip(
        range(8, int(duration_s) - 5, 10), itertools.cycle(events)
    ):
        for source in sources[:count]:
            yield Step(time_s, source, action)
        sources = sources[count:] + sources[:count]


def generate_full_shutdown(generator: random.Random, _: float) -> Iterator[Step]:
    """One SIGTERM, for a load that the other nodes cannot take. It lasts `drain.timeout`."""
    yield Step(FIRST_DRAIN_S, generator.choice(NODES), "sigterm")


def generate_paused_sources(
    generator: random.Random, duration_s: float
) -> Iterator[Step]:
    """A drain every 7 s, whose source runs only briefly between pauses, and so measures no load."""
    sources = list(NODES)
    for time_s in range(8, int(duration_s) - 5, OUTAGE_PERIOD_S):
        source, _ = choose_nodes(generator, sources)
        yield Step(time_s, source, "drain-kill")
        pause_time_s = time_s + generator.uniform(-0.5, 0.1)
        yield Step(pause_time_s, source, "repeated-pause", MAX_SHORT_OUTAGE_S)


def generate_whole_node_moves(generator: random.Random, _: float) -> Iterator[Step]:
    """Gathers all connections on one node, and after 30 s passes them from node to node. It needs 126 s."""
    for index, node in enumerate(NODES[1:]):
        yield Step(32 + 3 * index, node, "drain-to-peer", argument=NODES[0])
    for index, (source, target) in enumerate(itertools.pairwise(NODES)):
        yield Step(70 + 14 * index, source, "drain-to-peer-kill", argument=target)
    yield Step(98 + generator.uniform(0.5, 1.5), NODES[-1], "pause", 1)
    yield Step(112, NODES[-1], "drain-kill")


def generate_idle_crash(
    victim: str, delay_s: float, generator: random.Random, _: float
) -> Iterator[Step]:
    """Gathers all connections on node 1, and passes them to nodes 2 and 3. `victim` crashes about `delay_s` into the last drain. It needs 80 s."""
    for index, node in enumerate(NODES[1:]):
        yield Step(20 + 6 * index, node, "drain-to-peer", argument=NODES[0])
    yield Step(56, NODES[0], "drain-to-peer-kill", argument=NODES[1])
    yield Step(66, NODES[1], "drain-to-peer-kill", argument=NODES[2])
    yield Step(66 + delay_s * generator.uniform(0.9, 1.1), victim, "crash")
    yield Step(79, NODES[3], "search")


def generate_saturated_source(
    generator: random.Random, duration_s: float
) -> Iterator[Step]:
    """Node 1 gets all connections and drains. Then a drain every 6 s, every second one with a short pause or partition."""
    for node in NODES[1:]:
        yield from (Step(0, node, "drain"), Step(FIRST_DRAIN_S, node, "undrain"))
    yield Step(11, NODES[0], "drain-kill")
    sources = [*NODES[1:], NODES[0]]
    for index, time_s in enumerate(range(20, int(duration_s) - 3, 6)):
        source, peer = choose_nodes(generator, sources)
        yield Step(time_s, source, generator.choice(["drain-kill", "sigterm"]))
        if index % 2:
            fault = generator.choice(["pause", "isolate"])
            victim = choose_victim(generator, fault, source, peer)
            yield Step(time_s + choose_fault_delay_s(generator), victim, fault, 1)


def generate_release_change(
    generator: random.Random, duration_s: float
) -> Iterator[Step]:
    """Restarts every member twice, in a random order: an upgrade, and then a rollback."""
    members = NODES + ROUTERS
    order = [
        member for _ in range(2) for member in generator.sample(members, len(members))
    ]
    period_s = (duration_s - FIRST_DRAIN_S) / len(order)
    for index, member in enumerate(order):
        actions = ["drain-kill", "sigterm"] if member in NODES else ["crash"]
        yield Step(FIRST_DRAIN_S + index * period_s, member, generator.choice(actions))


PLANS: dict[str, Callable[[random.Random, float], Iterator[Step]]] = {
    "idle-source-crash": partial(generate_idle_crash, NODES[1], 2),
    "idle-target-crash": partial(generate_idle_crash, NODES[2], 2),
    "idle-owner-crash": partial(generate_idle_crash, NODES[2], 8),
    "crashes": generate_crashes,
    "evictions": generate_evictions,
    "release-change": generate_release_change,
    "interrupted-upgrades": generate_interrupted_upgrades,
    "shutdowns": generate_shutdowns,
    "full-shutdown": generate_full_shutdown,
    "paused-sources": generate_paused_sources,
    "saturated-source": generate_saturated_source,
    "single-faults": generate_single_faults,
    "takeovers": generate_takeovers,
    "random": generate_random_faults,
    "repeated-outages": generate_repeated_outages,
    "whole-node-moves": generate_whole_node_moves,
    "maintenance": generate_maintenance,
}

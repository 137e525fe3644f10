"""Slows this machine's node as `bench run` does for the variant `slow-machines`, for when the hosts are quiet."""

import contextlib
import os
import random
import signal
import time
from typing import Any

from machine import Machine, sleep_until

# As in src/bench/slow_machines.cpp.
SHORTEST_PAUSE_S = 0.0014
PAUSE_EXPONENT = 2.2
LONGEST_PAUSE_S = 0.1


def steal(machine: Machine, events: list[dict[str, Any]], zero: int, seconds: int) -> list[int]:
    """Plays the `steal` events that have this machine's index. Returns the percentage taken from each second."""
    taken = [0.0] * seconds
    running = machine.running()
    if running is None:
        return [0] * seconds
    process = os.pidfd_open(running[0])
    draws = random.Random(machine.index)
    with contextlib.suppress(ProcessLookupError):  # Its rack has died.
        for event in events:
            if event["do"] != "steal" or event["node"] != machine.index:
                continue
            start = zero + event["t_ms"] / 1000
            end = min(start + event["for_ms"] / 1000, zero + seconds)
            paused_s = 0.0
            sleep_until(start)
            while (now := time.time()) < end:
                signal.pidfd_send_signal(process, signal.SIGSTOP)
                time.sleep(min(LONGEST_PAUSE_S, SHORTEST_PAUSE_S * draws.paretovariate(PAUSE_EXPONENT)))
                signal.pidfd_send_signal(process, signal.SIGCONT)
                pause_s = time.time() - now
                paused_s += pause_s
                taken[int(now - zero)] += pause_s
                sleep_until(min(end, start + paused_s / (1 - event["speed"])))
    os.close(process)
    return [round(100 * each) for each in taken]

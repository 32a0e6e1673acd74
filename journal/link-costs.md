# Measuring what a message costs

**Problem.** Placement, loans and batching all decide by the cost of a message and of a byte. Release 0.1 timed its `write`
calls. On equal one-core virtual machines it saw 35 to 210 us a message, and bandwidths of 27 to 172 MB/s. Most of the cost
is elsewhere: a tunnel process, interrupts, the hypervisor and wake-ups.

The reference is a spinning thread of low priority beside plain TCP traffic, on 10 such machines. Per end, it lost 370 us a
message (320 in bursts of 10) and 7.5 ns a byte. Without traffic it lost 4.5%. Its own figure for a message varies from 250 to 590 us
between the machines.

**Design.** A node does what that probe does, with its workers as the spinner. Their lost time is the time awake less their CPU
time. For each window of at least 20 ms, it is regressed on the messages, the bytes and the time awake. Traffic counts only
while all workers are awake, since otherwise it takes a free core. Windows enter as rates, so a pause of seconds is one sample.

Approximate medians over 27 machines, at the end of a run:

| model | us per message | ns per byte |
|---|---|---|
| A free term for the time awake; five workloads, before tiles and loans | 130 to 310 | 4.1 to 5.7 |
| The same with loans; `drift` and `short_steps` | 140 and 105 | 4.1 |
| With windows of 60 or 150 ms | 105 to 170 | 4.5 to 5 |
| That term limited to 5% (chosen); `drift`, `short_steps` and `campaign` | 330 to 380 | 5.0 |

The free term was wrong, though it passed synthetic tests. Recorded windows showed it taking 14 to 35% of the time, where
the true background is 4.5%. The lost time follows a burst of messages only weakly, so steady traffic looked like a constant
load. The limit has a cost: where other programs take more than 5%, messages are charged for them. So a cost is also at most 12
times the time of its write. Step times changed little: `drift` from 517-527 to 498-517 ms, `short_steps` from 168-172 to 163-176.

Under a synthetic background load of 25%, that limit made a message 2.4 times too expensive, on just the nodes that should lend most. So the
cost of a message is now the larger of two fits: the free one, and the limited one with costs of at most 5 times the write. The synthetic error is below 10%.

A byte stays a third below the probe's figure. The cause is not known.

**Bandwidth.** 0.1 averaged the throughput of single connections, which fell with the number of busy links and with a busy
receiver. A sample now counts the bytes of all links while one has a backlog, and the estimate is the highest of 16 samples.
Most machines then report 120 to 300 MB/s.

Rejected on paper: reading `/proc/stat`, which has ticks of 10 ms and counts other nodes' cores; and a calibration at start-up,
which delays every run and does not follow the load.

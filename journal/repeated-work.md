# Repeating the work of a stalled node

**Problem.** On 499 machines a solver round waits for whichever machine stalls, and the cores idle for 55 to 70% of the time. Tasks are deterministic, so an idle node could repeat a late one's work.
Loans also add machines to a round: real runs lent 240,000 tasks, and in about half of the traced rounds the last node's last event was a loan's result.

**Outcome: nothing changed.** No rule for loans gained more than the noise, and no shadow that pays for its inputs beat exclusion. The prototypes are in 3cd0c47b, behind the environment variables named below.

All figures are simulated, with [host stalls](simulated-stalls.md): `solver.toml`, mean ms per step from step 3 on, over 5 seeds. Unless stated, they precede the [selection of late nodes](late-nodes.md).
A difference of one seed varies by about 2%, so that of the means by about 1%.

## Loans

| change, each alone | switch | 96 nodes, `stalling` | 96, `stalling-mild`* | 24, of which 3 stall |
|---|---|---|---|---|
| none | | 2,567 | 1,826 | 999 |
| No loans to a thief with 1.2 times the median slowdown. | `THIEF=1.2` | 2,563 | 1,821 | 981 |
| An idle owner starts its backups at once. | `EAGER=2` | 2,550 | 1,795 | 1,004 |
| The plan counts a node's excess slowdown 4 times. | `PESS=3` | 2,620 | | 1,029 |
| Once one partner is idle, a node that is far behind lends to all, unasked. | `PUSH=30` | 2,566 | 1,819 | |
| The same, in smaller loans. | `PUSH=20 EFF=10` | 2,589 | | |
| Six times the budget for requests. | `BUDGET=0.03` | 2,653 | | |
| No requests. | `NOREQ=1` | 2,649 | | |
| Requested loans are at least 2.5 times as large. | `MINLOAN=2.5` | | 1,832 | |
| The plan tolerates 5% of imbalance, not 1%. | `TOL=0.05` | | 1,824 | |
| **bound:** loans cost almost no CPU time | `FREE=1` | 2,329 | | |
| the same, unasked | `FREE=1 PUSH=30` | 2,464 | | |

\* With the first fit of that model, whose tail was heavier.

- **Immediate backups** looked like a gain of 1.7%. On 499 nodes the step went from 1,716 to 1,729 ms (2 seeds), and [on machines](loans.md) they had already lost 3 to 5%.
- **Avoiding slow thieves** gains 2% on 24 nodes. With the selection, which lends nothing to late nodes, that is gone: 823 ms without the rule and 822 with it. Immediate backups then give 824, and no forwarding 825.
- **The wrong guess was that thieves hold up the rounds.** A backup already bounds that delay by about the loan's length. In a real trace, 5 of the 7 solver rounds over 110 ms ended on three owners that lost 6 to 41% of their time to the host,
  against a median of 0.6%. Their results were late because they were. Only one of the 7 looks like a late thief.
- **An owner cannot lend its way out of a stall.** It pays 0.8 ms per message and about 0.4 ms per task of 1 ms, on the core that stalls, and it still has to handle all its halos. A pessimistic plan lent 11% of all tasks instead of 4.6%, and lost.
  Even free loans would gain only 9%.
- **Loans still pay.** Without loans and moves, 499 real machines took 3,446 ms a step instead of 1,423.

## Shadows

These are oracles in the simulator, not protocols. Each changes the stalls, and charges the design's CPU time as a background load (`BG`). They know each host's load at once, and move no data, so they are upper bounds.

| oracle | switches | ms per step |
|---|---|---|
| none | | 2,567 |
| no stalls | `MAXLOAD=-9 NEWLOAD=-9` | 1,546 |
| **Exclusion.** The worst 10% of the hosts become median ones, for free. | `MAXLOAD=1.28` | 2,110 |
| The same, and the others do their work. | and `BG=0.16` | **2,304** |
| The same for the worst 4%. | `MAXLOAD=1.75 BG=0.07` | 2,339 |
| **Every node has a shadow,** and no pair ever stalls. Only the workers' time doubles. | no stalls, `BG=0.57` | 2,870 |
| **Takeover.** Partners replace any node 25 ms into a stall. Each node sends them its patches in every round. | `TAKEOVER=25 BG=0.22` | 2,249 |
| The same, and they also get its halos, without which they cannot compute. | `TAKEOVER=25 BG=0.36` | **2,563** |
| Takeover for the worst 10% only, for free. | `TAKEOVER=25 TAKELOAD=1.28` | 2,198 |

The 25 ms are an estimate: 15 to notice the stall, and 10 for 12 partners to compute a round and return it. The loads are the bytes and packets of a round at the model's prices: 15 ms for the patches, and 16 for the halos.

- A stalled machine cannot send its ready work. So a shadow must get the inputs in every round, before anybody knows of a stall, and on these machines that costs as much as it saves.
- The idle time is no spare capacity. All nodes compute at the start of a round and idle at its end, so a shadow's work delays its own.
- A shadow on a spare machine is at best as fast as giving the tiles to that machine, which is exclusion. The free takeover of the worst 10% is 4% slower than their free exclusion. If exclusion alone pays its costs, the takeover leads by 5%.
  Its patches and halos would cost a tenth of the 31 ms per round on average, and all of them on the late nodes, which are the least able to pay.
- A takeover does nothing against the bursts of 3 to 20 ms stalls that the machines had on another day.

The exclusion here is ideal too. A trial build of the [real selection](late-nodes.md) took 2,539 ms on these seeds, and 2,574 with it off; it changed only two of the five runs. So the free takeovers would beat it, but
the one that pays for its inputs only equals it, and a takeover of the worst hosts would have to find them in the same way.

Of the 1,021 ms that stalls add to a step, ideal exclusion removes 263. The rest is the lost capacity, and the ordinary stalls of the other 90% of the
machines, of which some machine has a long one in every round. Only fewer global reductions would avoid those.

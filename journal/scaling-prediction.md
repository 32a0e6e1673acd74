# Prediction for 1,000 machines

Written before the run on 1,000 real machines. All figures here are simulated, at commit 01b5c59, one seed:

```sh
nudge simulate workloads/campaign.toml --nodes 1000 --steps 20 --keep-last 2 --network slow --speed-ratio 1.5
```

| variant | lost time | idle | overhead | lower bound | steps per hour | most peers | remote halos |
|---|---|---|---|---|---|---|---|
| default | 20.5% | 8.2% | 12.3% | 8.9% | 2,984 | 361 | 26% |
| `--commit-interval 8` | 18.0% | 12.7% | 5.4% | 2.7% | 3,077 | 330 | 26% |
| `--policy barrier` | 53.8% | 47.2% | 6.6% | 8.8% | 1,713 | 128 | 14% |

So the default should give 1.74 times the steps per hour of `barrier`, and miss the targets of 10% and 6% lost. Storing
3 copies alone costs 8.9% on these machines. The cluster forms in 2.3 s, and the median commit gap is 1.2 s.

The real figure will probably be higher. At 300 machines the simulator said 20.9% and older code really lost 32.3%, nearly
all of the difference in idle time ([calibration](simulator-calibration.md)).

At commit d39f0b8, before the last changes to stealing, the same simulation lost 24.3%, and 22.4% with
`--commit-interval 8`.

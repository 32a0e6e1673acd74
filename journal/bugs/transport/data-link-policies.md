# Data links closed each other, and halos waited behind loans

**Found by** model testers, by reading and then on real nodes over TCP. The fallback to the main link is correct and was silent, so no test noticed.

| symptom | cause | fix | test |
|---|---|---|---|
| With 8 or more workers, all data links closed after 60 s, for 5, 10, 20, 40 and 80 s. | Two owners of one lifetime: the link thread closed an unused link, and the group took that for a failure of all. | Only the group closes idle links. TCP keepalive ends those of a dead host. A fallback is logged. | `NeitherEndClosesAnUnusedLink`. `tests/test_data_links.py` fails if a link breaks before its first fault. |
| No halo of 64 KiB passed a loan of 16 MiB. | Every message took the bulk lane of its data link. | It keeps its lane, in the simulator too. The receive threshold stays: it delays a halo by one frame at most. | `LargeHaloOvertakesAMigration`, `HaloOvertakesALargeMigration` |
| With one broken link, steps that sent 192 MiB over it took 20 s instead of 3.4. | A relay drops what follows 128 MiB, and the sender repeats it only after its bytes divided by 10 MB/s. | The sender applies the relay's limit itself, and sends the rest when the acknowledgement arrives. | `MessagesBehindOneThatFillsTheRelayAreNotLost` |

A relay still drops messages if its queue is full of other senders' data. Telling the sender would need a further message, and a retry rule that does not congest a slow path.

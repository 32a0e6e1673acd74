# Racks

**Problem.** A failure domain was one name, by default the host. Three hosts of one rack could hold all copies of a record, or a majority of the
voters. Consecutive host names happened to be safe until `PlacementRotator` shuffled the ring. Naming the rack instead lost the hosts: with 2 racks,
two copies could be on one host.

**Design.** `--failure-domain` is still one string, now `RACK/HOST` or `HOST`, so no stored format changed. `View` decides once per epoch whether
racks or hosts are the failure domains, and every count uses `View::get_failure_domain`. The ring sorts by rack and then host, and
`choose_replicas` prefers a new domain and then a new host. So the copies are on 3 hosts also while a rack has no writable disk. Repair uses the same
function, and therefore spreads old segments when a third rack appears. Voters minimize their number per rack and then per host, with any number of
racks, since they carry no data.

The plan carried a pair of counts (racks, hosts) through the reports. One count in the view's unit needed no change of a message.

## Unequal racks

A batch allocation is often ragged. With racks of 64, 64 and 2 nodes, a copy in each rack puts a third of all bytes on 2 nodes: 22 times the mean,
by calculation. Slurm's topology is read by default, so such a job would become far slower than before without any change by its user. The same
happens when all but a few nodes of one of 3 racks fail. So racks count only while no node stores over 4 times the mean, which always holds for up to
12 nodes. Otherwise hosts count, and `status` warns. The ring is still sorted by rack, so each triple then spans 2 racks unless one rack has
over two thirds of the nodes.

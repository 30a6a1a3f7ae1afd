# The main job on 48 and on 400 machines

## Questions

One host shares its disk and cores among all nodes, and its round trips take microseconds. It cannot answer these:

1. On 48 storage machines with 15 chains each: does the standby keep its stalls where round trips are real? Does early suspicion move healthy nodes?
   Which of a kill, a power loss, a freeze, a slow disk, a slow link, a lossy link, a one-way cut and the loss of a rack costs most? 48 is the least size of the separate shape.
2. Only then, on 400 with 2,000 writers: where does the time of a flush go at full size? Do the leader, the standbys and the tail hold when a rack of 20 and the leader fail?
3. On 400 machines, a fifth of the nodes was excluded at any time, and each log moved once a minute. On 48 again: do these exclusions shorten the tail or lengthen it? A shared host has no slower machines.

# A locked sequence is sampled later

Replaced by [2000](2000-a-fence-before-each-delivery.md).

A node samples the sequences before it serves, so that it can move them past the lost ids after a restore. A job can lock a sequence for hours ([RG3](bugs/RG3-a-locked-sequence-kept-a-node-from-starting.md)).

| option | verdict |
|---|---|
| Read each sequence under a timeout of 20 ms | A job that truncates 1,000 tables would cost 20 s. |
| Skip those that `pg_locks` shows as locked, with the timeout only for a lock that comes after that look | Chosen. It is one query, and changes nothing in the installation. |
| Wait for the lock in the background | A waiting statement holds a snapshot, and so holds up vacuum. The node asks once a second instead. |

Until its sample, a mark may be lower than ids that the node has shown, as when its copy is new. Three things keep that safe:

- The mark starts from the higher of the former mark and the tailers' record in `levada.reached`.
- The mark is flagged in the file, and is then left out of a cut's `given`. So the node never tells Postgres that no lost row had a higher id.
- If commits may have been lost while the flag is set, the node's log names the sequence.

Moving a sequence on still waits for its lock. Operators start their app once a node is ready, so a node that went on would let the app draw lost ids when the job commits.

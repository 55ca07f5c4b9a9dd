# 2341. A start tries what it needs

## The problem

A start ended for a short list of errors, and waited for ever on all others. On NATS 2.9, which drops a stream's metadata, the second node said that the log was another database's. On a NATS with too little room, doctor passed, the node served, and the slot kept all WAL.

## The rule

A start waits while a server is absent, or tells of its own passing state. It ends when a server that is well refuses, or is of the wrong kind. `levada doctor` calls the same functions.

| what | how it is found | what we rejected |
|---|---|---|
| A pooler | It refuses our settings, or they do not arrive, or two connections share a session, or `IDENTIFY_SYSTEM` is a syntax error. | Comparing the login's process id with the session's. Harmless proxies replace that id. |
| A wrong port | After a failure without a reason, we send a request for TLS and an empty line, and name what answers. | The driver's error. A web server and a proxy with no server behind it can give the same one. |
| Any other refusal by Postgres | Its SQLSTATE is of no class that tells of the server's state, and the next attempt gets the same words. | A list of fatal codes, which is never complete. Ending at the first refusal: two installations can race. |
| No room for slots | Counting those that are not temporary. | |
| NATS: credentials, TLS, version, subjects, JetStream | One attempt at each before anything is installed. If NATS is away, again each second until it answers. | Judging only the first connection, which let a NATS that came up later refuse us for ever. |
| No room for the stream | The tailer makes the stream before the slot. Doctor makes one like it under another name, and deletes it. | Reading the account's limits, which leave out the server's. A trial stream for each node: two that start together would take each other's room. |

Two cases turned out not to be hopeless. A lone leaf node has a cluster's name, so we asked it for three replicas; when JetStream says that it is not clustered, we now ask for one. And a larger `--log-mib` that JetStream refused stopped all storing; the stream now keeps its size.

## What still waits

A first installation waits for JetStream to answer. It used to do so by accident: the question outlasted the installation's transaction, and the message blamed Postgres.
A later start does not wait, since live batches need no JetStream. So a refusal can come after the slot was made. The process then ends, and says that the slot keeps WAL. A process that has ever seen the stream goes on serving.

A standby may be promoted, a name may yet be published, and a cluster of two may get its third server. For those the start waits, and says so. Doctor fails.

# 2343. Finding a former primary's slot

## The problem

A former primary that becomes a standby keeps Levada's slot, and with it WAL without end. Levada dropped it only on hosts of its URL ([HS5](bugs/HS5-a-former-primary-kept-its-slot.md)). The new primary shows a replica's address but not its port, and Levada must not send its password to a host that nobody named.

## The decision

Levada has been at that server before. The slot's holder notes its primary's address and port in `levada.slot_host`, which the next primary inherits. It goes back there only if both of these hold:

- A tailer reached the server at that very address, with no proxy between.
- A replica is now streaming from that address, so the address has not gone to a stranger.

It logs in with the URL's checks of TLS, drops the slot, and deletes the row. In every other case in which there is a replica, Levada cannot know whether one is the former primary. It says so as a need, with the statement for the standby and the one that ends the warning.
A former primary in the URL ends that warning by itself, once it is back as a standby.

## What we rejected

| option | why not |
|---|---|
| Warn only if a replica has the former primary's address. | A server that comes back under another address, as a pod does, would go unnoticed. |
| Have the standby invalidate the slot, by a vacuum of a catalog on the primary. | It needs Postgres 16, it would also invalidate the app's slots there, and an invalid slot still blocks synchronization. We did not try it. |

The price is one warning after a failover, where other replicas exist and the old primary never returns.

# P6. A restore without the schema `levada` was not followed

**Found by.** The review of b9051ec.

**How it showed.** Running nodes served the lost rows as ready, and restarted ones exited until their folders were emptied.

**Cause.** Levada installed itself only at a start, and then under a new identity.

**Fix.** A tailer that finds the schema gone installs it again, once every synced table is there with a key, so not in the middle of a restore. It reuses the identity that it knows. A node also keeps that in its folder, with the upstream's address. Deriving the identity from the system id lost: servers that come from one image share that.

**Test.** `TestARestoreWithoutTheSchemaLevadaIsFollowed`.

**Cost.** A folder no longer guards against a new, empty database at the very same address; its copy is replaced. After a full stop, a tailer or a new node that starts first still makes a new identity, and the others then refuse to start, with the remedy.

Whose rules it installs was mended in [P30](P30-restore-brought-back-old-rules.md).

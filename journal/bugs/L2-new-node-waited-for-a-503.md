# L2. A new node waited for ever for a checkpoint

**Found by.** The review of b9051ec.

**How it showed.** The offered address led to the asker itself, or to a proxy that answered 503.

**Cause.** Any 503 counted as a busy source, which is no failure.

**Fix.** A 503 means busy only if it carries the offer's nonce.

**Test.** `TestAnUnreachableCheckpointLeadsToACopyFromPostgres`.

**Cost.** In a rolling upgrade, a busy node of the older release counts as a failed source.

-- Archives a tree of documents, or restores it.
\set n random(1, 1000000000)
UPDATE document SET archived_at = CASE WHEN archived_at IS NULL THEN now() END
WHERE id IN (SELECT id FROM document WHERE id = ANY (ARRAY(SELECT key_of('d', :n % (blocks() * 20) * 10 + k) FROM generate_series(0, 9) k))
             ORDER BY id FOR NO KEY UPDATE);

-- The collaboration server saves a whole document every few seconds while someone types. One save in ten is a revision.
\set n random(1, 1000000000)
WITH saved AS (
  UPDATE document
  SET body = left(body, 30000) || ' ' || prose(:n, 70, 4), revision = revision + 1, updated_by = key_of('u', u), updated_at = now()
  FROM (SELECT some_user(:n::bigint % (blocks() * 2) * 7919) AS u) typist
  WHERE id = key_of('d', own_doc(u, draw(u * 2 + :n / 1000000 % 2, 71))) AND deleted_at IS NULL RETURNING document.*
)
INSERT INTO event (workspace_id, actor_id, document_id, name, ip)
SELECT workspace_id, updated_by, id, 'revised', '10.1.2.3' FROM saved WHERE revision % 10 = 0;

-- Shares a tree of documents with a colleague.
\set n random(1, 1000000000)
WITH pick AS MATERIALIZED (
  SELECT gen_random_uuid() AS id, own_doc(u, draw(:n, 71)) / 10 * 10 AS root, nearby(u / 20, 20, draw(:n, 72)) AS colleague FROM some_user(:n) u
)
INSERT INTO user_grant (id, user_id, document_id, source_id, permission)
SELECT CASE WHEN k = 0 THEN id ELSE gen_random_uuid() END, key_of('u', colleague), key_of('d', root + k), CASE WHEN k > 0 THEN id END, 'read'
FROM pick, generate_series(0, 9) k;

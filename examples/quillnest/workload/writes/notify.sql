-- A worker tells those who starred a document, and its author, that it has changed.
\set n random(1, 1000000000)
INSERT INTO notification (user_id, actor_id, document_id)
SELECT user_id, key_of('u', some_user(:n)), key_of('d', d)
FROM own_doc(some_user(:n), draw(:n, 71)) d,
     LATERAL (SELECT user_id FROM star WHERE document_id = key_of('d', d) UNION SELECT key_of('u', author_of(d))) subscriber;

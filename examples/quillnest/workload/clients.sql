-- About a quarter of the users are online. Each has the sidebar open, and a document or a list. Some of the readers
-- also have a document of their own in the editor. A guest's token lacks the claim member_of.
-- One client in 50 is searching the text, and one in 100 is typing into the quick finder, which looks at titles.
SELECT json_build_object(
  'claims', json_strip_nulls(json_build_object('sub', key_of('u', u), 'workspace', w, 'member_of', CASE WHEN NOT is_guest(u) THEN w END)),
  'panes', json_strip_nulls(json_build_object(
    'shell', here,
    'document', CASE WHEN n % 10 < 7 THEN usual.documents END,
    'history', CASE WHEN n % 20 = 4 THEN usual.documents END,
    'editor', (SELECT json_agg(json_build_object('document', id))
               FROM (SELECT id FROM document WHERE n % 10 < 2 AND created_by = key_of('u', u) AND deleted_at IS NULL AND archived_at IS NULL
                                               AND (published_at IS NULL OR collection_id = key_of('c', u / 20 * 2)) LIMIT 4) own),
    'home', CASE WHEN n % 10 IN (7, 8) THEN here END,
    'updated', (SELECT json_agg(json_build_object('before', CASE WHEN k < 5 THEN '2100-01-01 00:00Z' ELSE ago(draw(n * 8 + k, 61) / 5) END))
                FROM generate_series(0, 7) k WHERE n % 10 = 8),
    CASE WHEN n % 30 = 9 THEN 'collection_by_title' ELSE 'collection' END, CASE WHEN n % 10 = 9 THEN usual.collections END,
    'people', CASE WHEN n % 100 = 17 THEN here END,
    'trash', CASE WHEN n % 200 = 37 THEN here END,
    'search', (SELECT json_agg(json_build_object('pattern', '%' || sought(n * 16 + k) || '%')) FROM generate_series(0, 15) k WHERE n % 50 = 27),
    'finder', (SELECT json_agg(json_build_object('pattern', '%' || left(title_of(some_doc(u, draw(n * 16 + k, 62))), letters) || '%'))
               FROM generate_series(0, 7) k, generate_series(2, 8) letters WHERE n % 100 = 3))))
FROM generate_series(:first::bigint, :last) n,
     LATERAL (SELECT x - (x % 20 = 18)::int AS u FROM some_user(n * 104729) x) who, -- deleted users do not sign in
     key_of('w', home(u / 20)) w, json_build_array(json_build_object('workspace', w)) here,
     -- People follow links to documents that they can open.
     LATERAL (SELECT json_agg(json_build_object('document', id)) AS documents,
                     json_agg(json_build_object('collection', collection_id)) AS collections
              FROM generate_series(0, 23) k, some_doc(u, draw(n * 32 + k, 60)) d, document
              WHERE id = key_of('d', d) AND published_at IS NOT NULL AND deleted_at IS NULL
                AND (SELECT c.deleted_at IS NULL FROM collection c WHERE c.id = document.collection_id)
                AND CASE WHEN is_guest(u) THEN d / 20 = u / 20 * 10 ELSE is_open(collection_of(d)) OR collection_of(d) / 2 = u / 20 END) usual
ORDER BY n;

-- A new top document is added to its collection's outline, which is in the sidebar of all who can see the collection.
\set n random(1, 1000000000)
WITH made AS (
  INSERT INTO document (id, workspace_id, collection_id, slug, title, body, created_by, updated_by, published_at)
  SELECT gen_random_uuid(), key_of('w', home(u / 20)), key_of('c', collection_of(own_doc(u, draw(:n, 71)))), left(md5(random()::text), 14),
         title_of(:n), prose(:n, 70, 80), key_of('u', u), key_of('u', u), now()
  FROM some_user(:n) u RETURNING *
), logged AS (
  INSERT INTO event (workspace_id, actor_id, document_id, name) SELECT workspace_id, created_by, id, 'published' FROM made
)
UPDATE collection
SET outline = coalesce(outline, '[]') || jsonb_build_object('id', made.id, 'title', title, 'url', '/doc/' || slug), updated_at = now()
FROM made WHERE collection.id = made.collection_id;

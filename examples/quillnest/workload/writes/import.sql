-- Someone in one of the four middle-sized workspaces imports 300 documents into its first collection.
\set n random(1, 1000000000)
INSERT INTO document (id, workspace_id, collection_id, parent_id, slug, title, body, created_by, updated_by, published_at)
SELECT gen_random_uuid(), key_of('w', w), key_of('c', w * 2), (SELECT id FROM document WHERE collection_id = key_of('c', w * 2) AND parent_id IS NULL
                                                               OFFSET k % 5 LIMIT 1),
       left(md5(random()::text), 14), title_of(:n + k), prose(:n + k, 70, 120), key_of('u', w * 20), key_of('u', w * 20), now()
FROM home(quarter() + :n % quarter()) w, generate_series(1, 300) k;

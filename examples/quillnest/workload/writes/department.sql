-- The largest workspace's largest group is given a private collection, or loses it again.
INSERT INTO group_grant (id, group_id, collection_id, permission) VALUES (key_of('department', 0), key_of('g', 0), key_of('c', 3), 'read')
ON CONFLICT (id) DO UPDATE SET deleted_at = CASE WHEN group_grant.deleted_at IS NULL THEN now() END;

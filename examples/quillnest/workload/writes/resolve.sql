\set n random(1, 1000000000)
UPDATE comment SET resolved_at = now()
WHERE id = (SELECT id FROM comment WHERE document_id = key_of('d', some_doc(some_user(:n), draw(:n, 71)))
                                     AND parent_id IS NULL AND resolved_at IS NULL LIMIT 1);

\set n random(1, 1000000000)
INSERT INTO visit (user_id, document_id) VALUES (key_of('u', some_user(:n)), key_of('d', some_doc(some_user(:n), draw(:n, 71))))
ON CONFLICT (document_id, user_id) DO UPDATE SET times = visit.times + 1, updated_at = now();

\set n random(1, 1000000000)
UPDATE notification SET viewed_at = now()
WHERE id IN (SELECT id FROM notification WHERE user_id = key_of('u', some_user(:n)) AND viewed_at IS NULL FOR UPDATE SKIP LOCKED);

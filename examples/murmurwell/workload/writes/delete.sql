\set n random(1, 1000000000)
UPDATE statuses SET deleted_at = now()
WHERE id = (SELECT id FROM statuses WHERE account_id = author_of(:n) AND deleted_at IS NULL AND id <> sid(n_statuses())
            ORDER BY id DESC LIMIT 1);

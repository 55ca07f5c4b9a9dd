\set n random(1, 1000000000)
UPDATE statuses SET text = prose(:n, 78, 15), edited_at = now() WHERE id = (SELECT lively_post(1, author_of(:n)));

\set n random(1, 1000000000)
UPDATE activity SET active = false
WHERE id = (SELECT id FROM activity WHERE user_id = 1 + :n % staff() AND active ORDER BY due_on + 0 LIMIT 1);

-- The largest firm ends a sprint, which moves up to 4,000 tasks in one commit.
\set n random(1, 1000000000)
UPDATE task SET status = (enum_range(NULL::status))[1 + (id + :n) % 4], points = 1 + (points + :n) % 8
WHERE firm_id = 1 AND id - one_of(1, tasks(), 0.9 * draw(:n, 41)) BETWEEN 0 AND 3999;

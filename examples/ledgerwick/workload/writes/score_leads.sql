-- A scheduled job recomputes the probability of a quarter of the open leads.
\set n random(1, 1000000000)
UPDATE lead SET probability = 100 * draw(id + :n::bigint, 41)
WHERE id IN (SELECT id FROM lead WHERE active AND stage_id < 4 AND id / 20 % 4 = :n % 4 ORDER BY id FOR UPDATE SKIP LOCKED);

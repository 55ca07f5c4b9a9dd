\set film random(0, 59)
\set n random(0, 999)
BEGIN;
UPDATE film SET title = title(:n), runs = make_interval(hours => :n % 30), stars = nullif(:n % 4, 0), tags = ARRAY['t' || :n % 7],
  seen = timestamptz '2026-03-28 00:30Z' + :n * interval '10 minutes',
  info = jsonb_set(info, '{made,in}', to_jsonb('c' || :n % 3)) WHERE id = :film;
DELETE FROM role WHERE film_id = :film AND actor_id % 4 = :n % 4;
INSERT INTO role VALUES (:film, :n % 20) ON CONFLICT DO NOTHING;
UPDATE actor SET name = title(:n + 1) WHERE id = :n % 20;
COMMIT;

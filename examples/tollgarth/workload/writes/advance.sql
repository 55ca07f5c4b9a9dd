-- A task moves on.
\set n random(1, 1000000000)
UPDATE task SET status = (enum_range(NULL::status))[1 + :n % 4], touched_at = now() WHERE id = :n / 4 % tasks();

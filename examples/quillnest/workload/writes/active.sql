-- A request stamps its user's row, at most once in a few minutes.
\set n random(1, 1000000000)
UPDATE account SET last_active_at = now() WHERE id = key_of('u', some_user(:n));

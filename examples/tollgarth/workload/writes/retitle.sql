-- A task is edited, which changes no total.
\set n random(1, 1000000000)
UPDATE task SET title = 'Task edited ' || :n, touched_at = now() WHERE id = :n % tasks();

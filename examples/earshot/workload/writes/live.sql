-- The hot row: the audience of the most followed show.
\set n random(1, 1000000000)
UPDATE show SET listening_now = :n % 100000 WHERE id = tag('show', 0);

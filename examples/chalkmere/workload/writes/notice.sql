-- The largest district changes its notice.
\set n random(1, 1000000000)
UPDATE district SET notice = prose(:n, 12) WHERE id = 1;

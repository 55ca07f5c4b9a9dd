-- The hot row: the banner that all of chain 1 shows.
\set n random(1, 1000000000)
UPDATE chain SET banner = prose(:n, 8) WHERE id = key_of('chain', 1);

INSERT INTO film
SELECT n, title(n), nullif(n % 4, 0), ARRAY[n % 3, n % 5], ARRAY['t' || n % 4, 't' || n % 7],
       jsonb_build_object('minutes', 80 + n % 50, 'made', jsonb_build_object('in', 'c' || n % 3))
FROM generate_series(:part, 59, :parts) n;
INSERT INTO actor SELECT n, title(2 * n) FROM generate_series(:part, 19, :parts) n;
INSERT INTO role SELECT n, (n + 3 * i) % 20 FROM generate_series(:part, 59, :parts) n, generate_series(0, 3) i;
INSERT INTO banner SELECT n, 0 FROM generate_series(:part, 0, :parts) n;

INSERT INTO "Order Line" ("Shop", "order", weight, tags, extra, essay)
SELECT shop(n), n + 0.5, n / 3.0, (ARRAY[1, 2, 3, 4])[1:2], '{"a":1}',
       (SELECT string_agg(md5(n::text || i), '') FROM generate_series(1, 150) i)
FROM generate_series(1 + :part, shops() * 5, :parts) n;

INSERT INTO ledger SELECT n, 0 FROM generate_series(:part, 4, :'parts'::int) n;
INSERT INTO unruled SELECT n FROM generate_series(1 + :part, 4, :parts) n;

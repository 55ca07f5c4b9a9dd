SET synchronous_commit = off;
SET jit = off;

INSERT INTO tariff SELECT n, 8 + n FROM generate_series(0 + :part, 2, :parts) n;
INSERT INTO org SELECT n, 'Solar ' || left(md5(n::text), 6) FROM generate_series(1 + :part, orgs(), :parts) n;
INSERT INTO crew SELECT org_of(p), p, sees_all(p) FROM generate_series(1 + :part, sites(), :parts) p;
INSERT INTO permit SELECT s, p FROM generate_series(1 + :part, sites(), :parts) p, round_of(p) s WHERE NOT sees_all(p);

INSERT INTO site
SELECT s, org_of(s), 'Roof ' || left(md5(s::text), 8), jsonb_build_object('tilt', s % 40, 'access', repeat(md5(s::text), 4))
FROM generate_series(1 + :part, sites(), :parts) s;

INSERT INTO inverter
SELECT i, org_of(i / 8), i / 8, upper(left(md5(i::text), 12)), jsonb_build_object('firmware', '4.' || i % 9, 'limit_w', 9000, 'key', md5((-i)::text)),
       9000 * draw(i, 3), 25 + 50 * draw(i, 4), ago(0)
FROM generate_series(8 + :part, sites() * 8 + 7, :parts) i;

INSERT INTO reading SELECT i, k, 2200 * draw(i * 32 + k, 5) FROM generate_series(8 + :part, sites() * 8 + 7, :parts) i, generate_series(0, 29) k;

INSERT INTO alarm
SELECT n, org_of(s), s, 1 + n % 3, 'Fault ' || n % 97, ago(90 * draw(n, 6)), CASE WHEN draw(n, 7) < 0.9 THEN ago(0) END
FROM generate_series(1 + :part, sites() * 20, :parts) n, LATERAL (SELECT 1 + n % sites() s) x;

INSERT INTO note
SELECT md5('note' || n)::uuid, org_of(s), s, s, repeat(md5(n::text) || ' ', 3), ago(90 * draw(n, 8))
FROM generate_series(1 + :part, sites() * 12, :parts) n, LATERAL (SELECT 1 + n % sites() s) x;

SET synchronous_commit = off;
SET jit = off;

INSERT INTO workspace
SELECT key_of('w', b), proper(b, 10), '{"comments": true, "public_links": false}', NULL
FROM generate_series(:part, blocks() - 1, :parts) b WHERE b = home(b);

INSERT INTO account
SELECT key_of('u', u), key_of('w', home(u / 20)), proper(u, 11) || ' ' || proper(u, 12),
       lower(proper(u, 11) || '@' || proper(home(u / 20), 10)) || '.example',
       CASE WHEN is_guest(u) THEN 'guest' WHEN u % 20 = 0 THEN 'admin' ELSE 'member' END,
       CASE WHEN draw(u, 13) < 0.95 THEN ago(draw(u, 14) / 3) END, CASE WHEN u % 20 = 18 THEN ago(draw(u, 15)) END
FROM generate_series(:part, blocks() * 20 - 1, :parts) u;

INSERT INTO user_group SELECT key_of('g', b), key_of('w', home(b)), proper(b, 16), NULL FROM generate_series(:part, blocks() - 1, :parts) b;

-- A user is in their block's group and up to three more. A workspace's first groups are its large departments.
INSERT INTO group_user
SELECT DISTINCT key_of('g', CASE WHEN k = 0 THEN u / 20 ELSE nearby(u / 20, 1, power(draw(u * 4 + k, 17), 6)) END), key_of('u', u)
FROM generate_series(:part, blocks() * 20 - 1, :parts) u, generate_series(0, floor(4 * draw(u, 18))::int) k WHERE NOT is_guest(u);

-- indexes.sql fills in the outlines.
INSERT INTO collection
SELECT key_of('c', c), key_of('w', home(c / 2)), proper(c, 19),
       CASE WHEN is_open(c) THEN CASE WHEN draw(c, 20) < 0.3 THEN 'read' ELSE 'read_write' END::permission END,
       left(md5(c::text), 4), NULL, ago(draw(c, 21)), CASE WHEN c % 2 = 1 AND draw(c, 22) < 0.06 THEN ago(draw(c, 21)) END
FROM generate_series(:part, blocks() * 2 - 1, :parts) c;

-- Most bodies are a few hundred bytes, and one in a hundred is over 5 KB.
INSERT INTO document
SELECT key_of('d', d), key_of('w', home(d / 200)), key_of('c', collection_of(d)), key_of('d', parent_of(d)), left(md5('s' || d), 12),
       title_of(d), prose(d, 23, least(4000, floor(45 / power(1 - draw(d, 24), 0.65)) - 30)::int), d % 10 > 3 AND draw(d, 25) < 0.005,
       key_of('u', author_of(d)), key_of('u', editor), ARRAY[key_of('u', author_of(d)), key_of('u', editor)], floor(30 * draw(d, 26)),
       ago(draw(d, 27)), CASE WHEN d % 10 < 4 OR draw(d, 28) > 0.12 THEN ago(sqrt(draw(d, 27))) END,
       CASE WHEN d % 200 >= 20 AND draw(d / 10, 29) < 0.1 THEN ago(draw(d, 27)) END,
       CASE WHEN d % 200 >= 20 AND draw(d / 10, 29) > 0.96 THEN ago(draw(d, 27)) END
FROM (SELECT d, d / 200 * 20 + floor(19 * draw(d, 30))::int AS editor FROM generate_series(:part, blocks() * 200 - 1, :parts) d) n;

-- A block's group edits its two collections. A private one is also shown to up to two more groups, and to a few users.
INSERT INTO group_grant
SELECT key_of('gc', c * 4 + k), key_of('g', CASE WHEN k = 0 THEN c / 2 ELSE nearby(c / 2, 1, power(draw(c * 4 + k, 31), 4)) END),
       key_of('c', c), NULL::uuid, CASE WHEN k = 0 THEN 'read_write' ELSE 'read' END::permission, CASE WHEN k = 2 AND c % 3 = 0 THEN ago(draw(c, 32)) END
FROM generate_series(:part, blocks() * 2 - 1, :parts) c, generate_series(0, CASE WHEN is_open(c) THEN 0 ELSE floor(3 * draw(c, 33))::int END) k
UNION ALL
SELECT key_of('gd', d), key_of('g', nearby(d / 200, 1, power(draw(d / 10, 34), 2))), NULL, key_of('d', d), 'read', NULL
FROM generate_series(:part, blocks() * 200 - 1, :parts) d WHERE draw(d / 10, 35) < 0.02;

INSERT INTO user_grant
SELECT key_of('uc', c * 8 + k), key_of('u', CASE WHEN k = 0 THEN c / 2 * 20 ELSE nearby(c / 2, 20, draw(c * 8 + k, 36)) END),
       key_of('c', c), NULL::uuid, NULL::uuid, CASE WHEN k = 0 THEN 'admin' ELSE 'read_write' END::permission
FROM generate_series(:part, blocks() * 2 - 1, :parts) c, generate_series(0, floor(8 * power(draw(c, 37), 2))::int) k
UNION ALL
SELECT key_of('ud', u * 40 + k), key_of('u', u), NULL,
       key_of('d', CASE WHEN is_guest(u) THEN u / 20 * 200 + k ELSE nearby(u / 20, 20, draw(u * 4 + k / 10, 38)) * 10 + k % 10 END),
       CASE WHEN k % 10 > 0 THEN key_of('ud', u * 40 + k / 10 * 10) END, 'read_write'
FROM generate_series(:part, blocks() * 20 - 1, :parts) u,
     generate_series(0, 10 * CASE WHEN is_guest(u) THEN 2 ELSE floor(4 * power(draw(u, 39), 6))::int END - 1) k;

INSERT INTO pin
SELECT key_of('p', d), key_of('w', home(d / 200)), CASE WHEN d >= home(d / 200) * 200 + 40 THEN key_of('c', collection_of(d)) END,
       key_of('d', d), left(md5(d::text), 3)
FROM generate_series(10 * :part, blocks() * 200 - 1, 10 * :parts) d WHERE d < home(d / 200) * 200 + 40 OR draw(d, 40) < 0.1;

CREATE TEMPORARY TABLE seen AS
SELECT u, some_doc(u, draw(u * 256 + k, 41)) AS d, min(u * 256 + k) AS n, count(*) AS times
FROM generate_series(:part::bigint, blocks() * 20 - 1, :parts) u, generate_series(0, 9 + floor(200 * power(draw(u, 42), 5))::int) k GROUP BY 1, 2;

INSERT INTO visit SELECT key_of('v', n), key_of('u', u), key_of('d', d), times, ago(draw(n, 43)) FROM seen;
INSERT INTO star SELECT key_of('s', n), key_of('u', u), key_of('d', d), ago(draw(n, 43)) FROM seen WHERE draw(n, 44) < 0.1;

INSERT INTO notification
SELECT key_of('n', n), key_of('u', u), key_of('u', author_of(d)), key_of('d', d), ago(draw(n, 45)),
       CASE WHEN draw(n, 45) > 0.2 THEN ago(draw(n, 45)) END, CASE WHEN draw(n, 46) < 0.2 THEN ago(draw(n, 45)) END
FROM seen WHERE draw(n, 47) < 0.4;

-- A reader begins a thread of comments, and the author and that reader take turns.
INSERT INTO comment
SELECT key_of('m', n * 8 + k), key_of('d', d), CASE WHEN k > 0 THEN key_of('m', n * 8) END, key_of('u', CASE WHEN k % 2 = 0 THEN u ELSE author_of(d) END),
       prose(n * 8 + k, 48, 12), ago(draw(n, 43)) + k * interval '1 hour',
       CASE WHEN k = 0 AND draw(n, 49) < 0.6 THEN ago(draw(n, 43) / 2) END, CASE WHEN draw(n * 8 + k, 50) < 0.03 THEN ago(0) END
FROM seen, generate_series(0, floor(6 * power(draw(n, 51), 3))::int) k WHERE draw(n, 52) < 0.1;

INSERT INTO link
SELECT key_of('l', d * 4 + k), key_of('d', d), key_of('d', some_doc(author_of(d), draw(d * 4 + k, 53)))
FROM generate_series(:part, blocks() * 200 - 1, :parts) d, generate_series(1, floor(4 * power(draw(d, 54), 3))::int) k;

INSERT INTO event
SELECT key_of('e', d * 32 + k), key_of('w', home(d / 200)), key_of('u', author_of(d)), key_of('d', d),
       CASE k WHEN 0 THEN 'created' WHEN 1 THEN 'published' ELSE 'revised' END, inet '10.0.0.0' + author_of(d), ago(draw(d, 27)) - (32 - k) * interval '3 hours'
FROM generate_series(:part, blocks() * 200 - 1, :parts) d, generate_series(0, floor(20 * power(draw(d, 26), 8))::int + 1) k;

DROP TABLE seen;

SET synchronous_commit = off;
SET jit = off;

INSERT INTO listener SELECT tag('usr', n), topic(toss(n, 10)) || n, chatter(n, 12), tag('hh', n / 2) FROM generate_series(:part, listeners() - 1, :parts) n;

INSERT INTO pass
SELECT tag('hh', n), tag('net', k) FROM generate_series(:part, listeners() / 2 - 1, :parts) n,
     LATERAL (SELECT 0 WHERE toss(n, 11) < 0.3 UNION SELECT 1 + n % 40 WHERE toss(n, 12) < 0.2) x(k);

INSERT INTO show
SELECT tag('show', n), tag('net', network_of(n)), tag('usr', n * 7), chatter(n, 3), chatter(n + 1, 30),
       ARRAY[topic(toss(n, 13)), topic(toss(n, 14))], 100000 / (n + 1) + 50 * toss(n, 15)
FROM generate_series(:part, shows() - 1, :parts) n;

INSERT INTO episode
SELECT tag('ep', n), tag('show', n % shows()), tag('net', network_of(n % shows())), chatter(n, 5), repeat(chatter(n + 1, 16) || '. ', 8),
       toss(n, 16) < 0.15, 600 + 5000 * toss(n, 17), 1000 * toss(n, 18), aired(n)
FROM generate_series(:part, episodes() - 1, :parts) n;

-- A listener follows 3 to 40 shows, and has begun some recent episodes of them.
INSERT INTO follow
SELECT tag('usr', n), tag('show', followed(n, k)), toss(n * 64 + k, 19) < 0.1
FROM generate_series(:part, listeners() - 1, :parts) n, generate_series(0, 2 + floor(38 * toss(n, 20) ^ 3)::int) k ON CONFLICT DO NOTHING;

INSERT INTO progress
SELECT tag('usr', n), tag('ep', e), 600 * toss(e, 21), toss(n * 64 + k, 22) < 0.7, aired(e) + interval '1 hour'
FROM generate_series(:part, listeners() - 1, :parts) n, generate_series(0, 11) k, recent(followed(n, k % 3), toss(n * 64 + k, 23)) e ON CONFLICT DO NOTHING;

INSERT INTO comment
SELECT md5('comment' || n)::uuid, tag('ep', e), tag('usr', floor(listeners() * toss(n, 24) ^ 2)::bigint), chatter(n, 12), toss(n, 25) < 0.03,
       aired(e) + toss(n, 26) * interval '48 hours'
FROM generate_series(:part, listeners() * 4 - 1, :parts) n, recent(popular(toss(n, 27)), toss(n, 28)) e;

INSERT INTO block
SELECT tag('usr', n), tag('usr', floor(listeners() * toss(n * 4 + k, 29) ^ 4)::bigint)
FROM generate_series(:part, listeners() - 1, :parts) n, generate_series(0, 2) k WHERE toss(n, 30) < 0.2 ON CONFLICT DO NOTHING;

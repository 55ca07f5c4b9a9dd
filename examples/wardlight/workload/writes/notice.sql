-- Chain 1 posts a notice, which is unread for all its staff.
\set n random(1, 1000000000)
INSERT INTO notice VALUES (key_of('posted', :n), key_of('chain', 1), prose(:n, 6)) ON CONFLICT DO NOTHING;

-- Any show publishes an episode.
\set n random(1, 1000000000)
INSERT INTO episode
VALUES (tag('new', :n), tag('show', :n % shows()), tag('net', network_of(:n % shows())), chatter(:n, 5), repeat(chatter(:n + 1, 16) || '. ', 8),
        toss(:n, 16) < 0.15, 1800, 0, now()) ON CONFLICT DO NOTHING;

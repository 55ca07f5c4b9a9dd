\set n random(1, 1000000000)
INSERT INTO mutes (account_id, target_account_id) VALUES (local_at(:n), followee(local_at(:n), :n % 20)) ON CONFLICT DO NOTHING;

\set n random(1, 1000000000)
INSERT INTO notification (id, receiver_id, template, data)
SELECT key('noti', s, nextval('new_id')), key('user', s, :n % staff(s)), 'export-ready', jsonb_build_object('title', prose(s, :n, 75, 4))
FROM store_at(draw(:n, 70)) s;

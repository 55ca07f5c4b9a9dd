\set n random(1, 1000000000)
INSERT INTO customer (id, store_id, email, first_name, last_name)
SELECT key('cus', s, k), store_key(s), lower(name_of(draw(k, 71))) || k || '@example.org', name_of(draw(k, 72)), name_of(draw(k, 71))
FROM store_at(draw(:n, 70)) s, nextval('new_id') k;

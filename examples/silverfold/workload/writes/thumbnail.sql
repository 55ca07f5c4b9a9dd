\set n random(1, 1000000000)
UPDATE asset SET thumbhash = uuid_send(gen_random_uuid()), "updatedAt" = now() WHERE id = (SELECT fresh_photo(busy_user(draw(:n, 70))));

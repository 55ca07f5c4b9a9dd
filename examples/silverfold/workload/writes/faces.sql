\set n random(1, 1000000000)
INSERT INTO asset_face ("assetId", "personId", "boundingBoxX", "boundingBoxY")
VALUES (fresh_photo(busy_user(draw(:n, 70))), key('person', busy_user(draw(:n, 70)), floor(10 * power(random(), 2))::int), :n % 3500, :n % 2500);

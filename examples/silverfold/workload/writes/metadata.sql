\set n random(1, 1000000000)
UPDATE asset_exif SET make = 'Google', model = 'Model 9', "exifImageWidth" = 4032, "exifImageHeight" = 3024,
       latitude = 40 + 20 * draw(:n, 71), longitude = -5 + 25 * random(), city = city_of(draw(:n, 71))
WHERE "assetId" = (SELECT fresh_photo(busy_user(draw(:n, 70))));

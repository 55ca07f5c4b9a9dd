-- Adds a new photo to one of its owner's albums, and tells a relative.
\set n random(1, 1000000000)
WITH added AS (
  INSERT INTO album_asset ("albumId", "assetId") VALUES (key('album', busy_user(draw(:n, 70)), :n % 5), fresh_photo(busy_user(draw(:n, 70))))
  ON CONFLICT DO NOTHING RETURNING "albumId"
), told AS (
  INSERT INTO notification ("userId", title, data)
  SELECT uid(relative(busy_user(draw(:n, 70)), 1 + :n % 3)), 'New photos', jsonb_build_object('albumId', "albumId") FROM added WHERE :n % 5 < 2
)
UPDATE album SET "updatedAt" = now() WHERE id = (SELECT "albumId" FROM added);

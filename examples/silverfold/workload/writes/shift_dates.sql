-- The camera's clock was wrong, so every photo of the club's largest album moves by some minutes.
-- Rows are locked in order, so that two runs cannot deadlock.
\set n random(1, 1000000000)
UPDATE asset SET "fileCreatedAt" = "fileCreatedAt" + (2 * (:n % 60) - 59) * interval '1 minute', "updatedAt" = now()
WHERE id IN (SELECT id FROM asset WHERE id IN (SELECT "assetId" FROM album_asset WHERE "albumId" = key('album', 0, 4))
             ORDER BY id FOR UPDATE);

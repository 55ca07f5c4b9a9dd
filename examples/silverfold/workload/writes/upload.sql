\set n random(1, 1000000000)
WITH made AS (
  INSERT INTO asset ("ownerId", "originalFileName", checksum, "fileCreatedAt")
  VALUES (uid(busy_user(draw(:n, 70))), 'IMG_' || :n % 100000 || '.HEIC', substr(sha256(uuid_send(gen_random_uuid())), 1, 20),
          now() - random() * interval '1 hour')
  RETURNING id
), measured AS (
  INSERT INTO asset_exif ("assetId", "fileSizeInByte") SELECT id, 1000000 + :n % 5000000 FROM made
)
UPDATE user_quota SET "usageInBytes" = "usageInBytes" + 1000000 + :n % 5000000 WHERE "userId" = uid(busy_user(draw(:n, 70)));

-- Moves a photo to the trash, or restores it.
\set n random(1, 1000000000)
UPDATE asset SET "deletedAt" = CASE WHEN "deletedAt" IS NULL THEN now() END, "updatedAt" = now()
WHERE id = (SELECT fresh_photo(busy_user(draw(:n, 70))));

\set n random(1, 1000000000)
UPDATE notification SET "readAt" = now() WHERE "userId" = uid(:n % users()) AND "readAt" IS NULL;

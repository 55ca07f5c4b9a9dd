\set n random(0, 1000)
UPDATE "select" SET words = words WHERE "Shop" = shop(:n);
UPDATE "Order Line" SET "order" = CASE WHEN "order" > 0 THEN -"order" ELSE abs("order") END
WHERE "Shop" = shop(:n) AND abs("order") <= shops();

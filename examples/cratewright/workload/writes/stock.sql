-- A warehouse system reports a new count.
\set n random(1, 1000000000)
UPDATE inventory_level SET stocked_quantity = floor(300 * draw(:n, 73) * draw(:n, 73)), reserved_quantity = 0, updated_at = now()
WHERE variant_id = key('variant', store_at(draw(:n, 70)), skewed(3 * products(store_at(draw(:n, 70))), draw(:n, 74)))
  AND location_id = key('sloc', store_at(draw(:n, 70)), :n % 2);

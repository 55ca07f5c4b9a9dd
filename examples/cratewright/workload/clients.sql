-- Clients are spread over stores by size. Each has the shell, a list of orders and an order, and then the screens of its role:
-- reports for admins, customers for support, stock for the warehouse, and the catalogue for merchandisers.
-- One in 25 of the support staff is typing in the search box.
SELECT json_build_object(
  'claims', json_build_object('sub', key('user', s, k)),
  'panes', json_strip_nulls(json_build_object(
    'shell', json_build_array(json_build_object('store', store, 'today', '2026-01-01')),
    list, (SELECT json_agg(CASE list
             WHEN 'orders' THEN json_build_object('store', store, 'before',
                                  CASE WHEN j < 4 THEN '2100-01-01 00:00Z' ELSE placed(s, orders(s) - 20 * (j - 3)) END)
             WHEN 'orders_by_status' THEN json_build_object('store', store,
                                  'status', ('{pending,pending,pending,completed,requires_action,canceled,completed,pending}'::text[])[1 + j],
                                  'payment', ('{captured,authorized,captured,captured,awaiting,refunded,refunded,authorized}'::text[])[1 + j])
             ELSE json_build_object('store', store, 'from', past((1 + j) / 24.0), 'to', past(j / 24.0),
                                    'min_total', ('{0,50.00,100.00,250.00}'::text[])[1 + floor(4 * draw(n * 8 + j, 60))]) END)
           FROM generate_series(0, 7) j),
    'order', (SELECT json_agg(json_build_object('store', store, 'order', key('order', s, o), 'customer', key('cus', s, buyer_of(s, o))))
              FROM generate_series(0, 15) j, recent_order(s, draw(n * 16 + j, 61)) o),
    'reports', (SELECT json_agg(json_build_object('store', store, 'since', date '2026-01-01' - days))
                FROM unnest('{7,30,30,90}'::int[]) days WHERE role = 0),
    'customers', (SELECT json_agg(json_build_object('store', store, 'customer', key('cus', s, buyer_of(s, recent_order(s, draw(n * 8 + j, 62))))))
                  FROM generate_series(0, 7) j WHERE role = 1),
    'search', (SELECT json_agg(json_build_object('store', store, 'pattern', '%' || lower(left(name_of(draw(n * 8 + j, 63)), letters)) || '%'))
               FROM generate_series(0, 7) j, generate_series(3, 7, 2) letters WHERE role = 1 AND draw(n, 64) < 0.04),
    'stock', (SELECT json_agg(json_build_object('location', key('sloc', s, k % 2), 'low', 5 * (1 + j % 3),
                                                'variant', key('variant', s, skewed(3 * products(s), draw(n * 8 + j, 65)))))
              FROM generate_series(0, 7) j WHERE role = 2),
    'catalogue', (SELECT json_agg(json_build_object('store', store, 'category', key('pcat', s, skewed(20, draw(n * 8 + j, 66))),
                                                    'product', key('prod', s, p), 'variant', key('variant', s, 3 * p)))
                  FROM generate_series(0, 7) j, skewed(products(s), draw(n * 8 + j, 67)) p WHERE role = 3))))
FROM generate_series(:first::bigint, :last) n, store_at(draw(n, 68)) s, store_key(s) store,
     LATERAL (SELECT (n * 104729 % staff(s))::int AS k) who, role_of(k) role,
     LATERAL (SELECT CASE WHEN draw(n, 69) < 0.5 THEN 'orders' WHEN draw(n, 69) < 0.8 THEN 'orders_by_status' ELSE 'orders_by_date' END AS list) l
ORDER BY n;

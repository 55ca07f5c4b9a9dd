-- The price of power changes in every zone.
UPDATE tariff SET cents = 5 + 20 * random();

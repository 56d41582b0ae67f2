use stockade_gossip::TokenBucket;
use stockade_types::Instant;

#[test]
fn matches_a_model_that_refills_every_microsecond() {
    for seed in 0..50 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (rate_per_s, burst) = (random.i64(0..50_000), random.i64(1..40));
        let mut bucket = TokenBucket::new(rate_per_s as u64, burst as u64);
        let (mut now, mut microtokens) = (Instant(0), burst * 1_000_000);
        for _ in 0..500 {
            for _ in 0..random.u32(0..300) {
                now.0 += 1;
                microtokens = (microtokens + rate_per_s).min(burst * 1_000_000);
            }
            let amount = random.i64(1..8);
            if random.u8(0..8) == 0 {
                bucket.consume_with_debt(now, amount as u64);
                microtokens -= amount * 1_000_000;
            } else {
                let expected = microtokens >= amount * 1_000_000;
                assert_eq!(bucket.try_consume(now, amount as u64), expected, "seed={seed}");
                microtokens -= i64::from(expected) * amount * 1_000_000;
            }
            assert_eq!(bucket.get_available(now), microtokens.max(0) as u64 / 1_000_000, "seed={seed}");
        }
    }
}

#[test]
fn handles_extreme_values_and_an_earlier_time() {
    let mut bucket = TokenBucket::new(u64::MAX, u64::MAX);
    bucket.consume_with_debt(Instant(0), u64::MAX);
    assert_eq!(bucket.get_available(Instant(u64::MAX)), u64::MAX);
    assert!(bucket.try_consume(Instant(5), u64::MAX));
    assert_eq!(bucket.get_available(Instant(u64::MAX)), 0);
}

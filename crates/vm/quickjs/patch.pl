# Our changes to quickjs-ng. `build` runs this on each file, and it stops if one no longer applies.

if ($ARGV =~ /quickjs\.c$/) {
    # These functions lose their bodies, and get others from this folder.
    my $replaced = join '|', qw(js_arena_(?:malloc|free|usable_size|realloc|calloc)
        js_check_stack_overflow JS_ThrowStackOverflow build_backtrace js_math_random);
    s/^(static [^\n;]*?\b(?:$replaced)\([^;{]*\))\s*\{.*?^\}/$1;/msg == 9 or die;

    # Fuel is the only interrupt. In place of polling, a jump notes where it went, for the line of an endless loop.
    s/if \(unlikely\(js_poll_interrupts\(ctx\)\)\)\s+goto exception;/sf->cur_pc = pc + 1;/g == 7 or die;
    s/unlikely\(--ctx->interrupt_counter <= 0\)/false/ or die;

    # A fix: a negative bigint and a negative number were compared by their magnitudes, so `-1n < -5`.
    s/if \(f < e\)\s+return -1;\s+else\s+return 1;/return (f < e) == a_sign ? 1 : -1;/g == 1 or die;
}

if ($ARGV =~ /dtoa\.c$/) {
    # A fix: some powers of two were printed with a digit more than they need. Floats are further
    # apart above one than below, so digits that round up may read back when the nearest do not.
    s{(?=/\* remove useless trailing zero digits \*/)}{
        if (P_found && m == (uint64_t)1 << 52 && mant + 1 < mant_max1) {
            mpb_set_u64(tmp1, mant);
            mul_pow_round_to_d(&e1, tmp1, radix1, radix_shift, E - P, JS_RNDN);
            mant += e1 < e;
        }
    }g == 1 or die;
}

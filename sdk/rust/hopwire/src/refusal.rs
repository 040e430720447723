//! The two ways to end a transaction and undo it: on purpose, and by panicking.

use std::panic::PanicHookInfo;

use crate::host;

/// Ends the transaction, and undoes all that it did. A code is made of `a-z`, `0-9` and `_`. A
/// message may follow it, as for `format!`.
#[macro_export]
macro_rules! refuse {
    ($code:expr $(,)?) => {
        $crate::__private::refuse($code, "")
    };
    ($code:expr, $($message:tt)+) => {
        $crate::__private::refuse($code, &::std::format!($($message)+))
    };
}

pub fn refuse(code: &str, message: &str) -> ! {
    host::refuse(code.as_ptr(), code.len(), message.as_ptr(), message.len());
    std::process::abort()
}

pub fn report_panic(panic: &PanicHookInfo) {
    let payload = panic.payload();
    let formatted = || payload.downcast_ref::<String>().map(String::as_str);
    let what = payload.downcast_ref::<&str>().copied().or_else(formatted).unwrap_or("panicked");
    match panic.location() {
        Some(place) => refuse!("trapped", "{}:{}: {what}", place.file(), place.line()),
        None => refuse("trapped", what),
    }
}

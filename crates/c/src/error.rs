//! The errors of the header's functions.

/// A `qh_result` other than `QH_OK`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ErrorKind {
    Invalid = -1,
    Absent = -2,
    Full = -3,
    Cancelled = -4,
    Node = -5,
}

#[derive(Debug)]
pub(crate) struct Error {
    pub(crate) kind: ErrorKind,
    pub(crate) message: String,
}

pub(crate) type Result<T = ()> = std::result::Result<T, Error>;

impl ErrorKind {
    pub(crate) fn with(self, message: impl ToString) -> Error {
        Error {
            kind: self,
            message: message.to_string(),
        }
    }
}
